# The warm successor of the oblivious engine

## Problem

A new leader needs every pinned block: those that are dirty, and those whose step is in the window. Without a copy it reads every slot of every round
in the window and all retained log extents. That is calculated at 4.2 GB on a full shard. Jobs wait for it, so misses are refused once their lag is used up.
A restart of the epoch on the same replica, as after one failed proposal, had the same cost.

## Design

The cache belongs to the replica and outlives its leaders. It has a *mark* (step, log offset), up to which it holds every pinned block. A new leader takes
the cache over as it is, and reads the rounds and log extents after the mark. `CacheReplicator` has the rules.

The mark is a fact about the replica's own directory, not about a stream. A block is only pinned by a new step or at the log's end, so the mark stays true
through lost updates and other leaders, as long as the cache follows removals. Only a checkpoint, or 15 s without an update, resets it.

Block numbers are used again at once, and the successor's applied state may be ahead of an update or behind it.

| Option | Result |
| --- | --- |
| Identify a block by its record's version, as the specification says | The directory has no map from blocks to records, and a version would need a tag too. |
| Key the copy by step and log offset, and resolve it at the takeover | Needs no ordering, but the takeover inserts about 400,000 blocks on a full shard before it can serve them, and overwritten blocks stay in the copy as long as the log retains them. |
| **Chosen:** apply an update after the log entry that the leader had applied, and skip each block that a later entry has removed | The takeover does no work per block. Each follower keeps its last 65,536 removals; an update that is older than those ends the stream. |

The stream needs no queue. Pinned blocks did not use their list links, so they now form a list in the order of pinning, with a cursor in it. An update takes up to
1,000 references from the cursor on, and the sender's thread encodes them. A block that is removed before its turn is never sent, and a corrected block moves to the end.

The sender waits 100 ms after an empty update and 10 ms after any other, and a refill shows the last mark to the providers. So an update also counts as non-empty
when only its mark has moved. Otherwise the mark would show whether the last rounds had a real block.

A planned transfer does not stop rounds, since the successor only reads the few that follow the last update. It refuses operations that are not proposed after 40 ms, which start again at the next leader.

## Tests

In `WarmSuccessorTest`, a current successor and a new epoch on the same replica read no slot, where a cold leader reads over 10,000. A successor that is behind reads exactly the slots of the rounds after its mark.

Of 13 injected defects, the first tests missed three: a mark during an incomplete refill, awaited blocks that outlive their leader, and streamed blocks that had left the window.
Each has a test now. The randomized test alone misses a successor that ignores removals.

## Measurements

The pause after a leader is killed is not measured yet, with or without the copy, and neither is the stream's cost. The only run on real processes had 1,500 records, three gateways
and twelve nodes on three cores of an overloaded machine. The leader got SIGKILL just after a load of 100 operations/s. Its successor read 7 rounds and 2 log extents, and every record was read back correctly.

The copy has since gained the unpinned blocks that requests use, and followers a JIT warm-up; see [takeover.md](takeover.md).
