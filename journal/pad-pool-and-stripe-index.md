# Pads and the stripe index of a full shard

## Problem

Release 0.2.0 kept one heap element per pad. With 3.75 million records, 32 nodes per provider and 13,000 operations/s in virtual
time, it had these tasks. CPU times here are single runs on a loaded machine.

| Task | CPU time | Cause |
| --- | --- | --- |
| `removeUnusablePads` | 470-540 ms | Any dropped pad, even of a log extent, made it filter all 5 million. |
| `loadPads` | 864 ms | A new leader drew a due time for each pad. |
| `Sweeper.findNextPage` | 36 ms | A new leader's cursor walked the swept extents slot by slot. |

The filter also tested the wrong thing. With two of seven nodes down, a 4+2 pad stayed usable with 4 pieces, and the log that
protected its page's entries was then released. `PadQuorumTest` covers that.

## Pads

| Option | Result |
| --- | --- |
| Keep the heap, and skip dead pads when drawn | Rejected on paper: loading stays, and one draw can skip a million pads. |
| One due time per flush or inherited extent, from order statistics | Chosen. Loading takes time per extent, in slices of 128. |
| Order those in a `TreeSet`, and test each pad's quorum | 7-10% of the shard thread each, in profiles on separate machines |
| Heaps with their keys in an array, and no test while no extent lacks a copy | Kept; its own gain was not measured. |

A group's pads share one interval of due times, where each pad had its own. A provider sees a flush as one put, so that shows it
nothing. For an inherited extent, the interval moves by at most 2,048 of 3.3 million slots.

Pads without a quorum are suspended, not dropped. Dropping would replace the whole pool whenever two nodes restart together.
The first version suspended all extents in one task, of 11 ms; a flush now stops at 128 and writes pads in its other slots.

The simulation found two more faults:

- A batch is durable at k+1 pieces. If one of those nodes failed while the last put was still unanswered, its pads counted as k+1.
- With a provider 50 ms away, a small shard's sweep fenced extents whose pads were in flushes. Those pages failed, their slots added
  to the backlog, and the sweep fenced more. A fence now waits for such flushes.

## Stripe index

A share's column is its rank among its batch's 256 labels. The worker thread now computes the columns when it seals a batch, and for
inherited extents, newest first. A read that comes earlier encrypts the labels in one call and counts the smaller ones. Sorting, which
a reconstruction still needs, uses primitive keys. No copy of the pads or the index has to go to a successor.

## Result

`tools/simulation/run large-shard` had no task over 5 ms in steady state, and a longest one of 5.3 ms, outside this code, when a node
restarted. At a takeover, cold reads of the index took 2.5 ms of one task, and loading the pads appeared in no long task.

Three scans over extents remain, in slices of 128: for urgent extents, for log extents to release, and for a new leader's pads.
Removing an extent's pads searches a provider's 800 or so extents.

## Extents during an urgent sweep

An extent that uses an urgent extent's pads is urgent too, so each half-second tick closed the open one. In a key rotation of
300,000 records at 1,500 operations/s, extents fell from 98% to 46% full. They now close only when under 4,096 urgent pages are
left, and stay 96-98% full.
