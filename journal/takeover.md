# The first seconds of a new leader

## Problem

The oblivious engine missed all three targets for a change of leader [on a full shard](time-table-one-shard.md#faults).

| Event | Target | Measured before |
| --- | --- | --- |
| A planned transfer | No failure, and no delay over 100 ms | 2,011 requests failed. `DrainTest` failed too. |
| The leader is killed | Waits of at most 2 s | 11.6 s |
| Everything is killed | All records within 30 s | 43 s |

## Why a planned transfer failed requests

A scratch build logged each step of `DrainTest`'s transfers, on eight cores of a machine with a load average of 250.

| Cause | Evidence | Change |
| --- | --- | --- |
| A leader serves once three providers are listed, but refused stores until all four had a listed write quorum. | All three takeovers under load began to serve while they were not writable. | Stores wait for first listings that are still running. |
| Two nodes that had not replied yet counted as full. | A tester's history had 7 `disk_full` in 26 changes of leader. | A provider's space is unknown until each node has replied or failed. |
| The first store waited for two log extents, which are 38 MB of pads. | With only the first change, they took a cold JVM 3.8 s, and `DrainTest` failed with `overloaded`. | The first extent has 512 cells, and is written alone. |
| Routers stop repeating timed-out operations once the leader reports service, which it did before it could store. | The same run | It reports service once that extent's write has ended. |

The first suspects were wrong: followers already keep their connections to the nodes open, and the transfer already waited for the copy of the cache.

The short extent alone left the first store at 230 ms, in virtual time on a link of 250 MB/s. A store also waits for the backup's first batch. That batch's pads missed the backup's first tick,
because the last listings came just after it, and then queued behind the full extents. Now a listing's end wakes the backup, and the full extents wait for its first batch. `TakeoverTest` requires 100 ms.

| Rejected, unbuilt | Reason |
| --- | --- |
| Hand a spare extent and its seeds to the successor | It saves the last 2.4 MB and one round trip. But two gateways would hold one set of pads, and an extent would outlive its epoch. |
| Write an extent's pads in the order of use | Their positions are permuted over the whole extent. |

The short extent shifted the boundaries of all later ones, and three tests failed. Each had passed by luck:

- `LeaderChurnTest`: the retained log of a small shard came within 200 cells of its limit. The window's advance began at half of that limit, but extents are released whole. It now begins four extents below the limit, and the peak fell from 26,432 cells to 21,952.
- `ProviderLossTest`: one more retained extent made a fourth batch of returning slots. The test allows that batch the same 60 s as the others.
- The leakage suite's comparison of secrets: its providers without payloads did not list log pads. That started a repair, at a time that follows from the log's closing provider.

## A killed leader

The shard's thread was 76 to 91% busy before the fault, so a successor with any extra cost never caught up with the backlog of the election.

**Uncompiled code.** `LeaderWarmUp` runs 25,000 operations on a shard in memory, once a follower has 50,000 records. Its first 5,000 took 4.6 s and its last 0.9 s, on busy cores. With full pads its providers held over 600 MB, so it uses
seeded pads and about 200 MB, and runs only in a heap of 1 GiB or more. The code of HTTP, TLS and the Raft leader stays cold.

**A cache of only pinned blocks.** A popular record that nobody overwrites leaves the window after 36 s, and the successor dropped it then.

| Option | Verdict |
| --- | --- |
| The follower keeps whatever leaves the window | It does not see hits, so misses that are never repeated would push the popular blocks out. |
| The leader also sends its evictions | An exact mirror, but it needs a queue, and copies blocks that nobody uses. |
| **Chosen:** a second cursor, in the LRU list | It sends each reused block once, and its number for later uses. Uses never decide when an update leaves, since a refill shows the last mark to the providers. |

Its gain under load was not measured by itself. In `WarmSuccessorTest` a new leader hits all 300 such records.

## A restart of everything

**The refill** took 21 s for about 3.5 million slots. That is 6 µs each, the same as a round's slot cost the shard's thread, so that thread was taken to be the limit. The job threads, which are idle
until the refill ends, now request and authenticate the slots. The shard's thread only combines them.

**The replay.** A checkpoint was due once the log had grown by the checkpoint's size, which is 400 MB on a full shard. But this engine's log has only 15 bytes per operation, counted in virtual time, and applying it takes
[2% of a thread](engine-directory.md) at 13,125 operations/s. So a restart could replay 34 minutes of traffic, calculated at 41 s. A checkpoint is now due after 64 MiB, or an eighth of its size if that is more.
That is a checkpoint every 6 minutes, or 1.2 MB/s at each replica. Shards of under 600,000 records are unaffected.

**The transfer to the preferred leader** came at the refill's end, when the jobs had no lag left, and made them start again. It now waits until the jobs that waited for the refill have finished.

## A leader that is cut off from a provider

A tester measured 2.3 and 2.8 s until the transfer began, against a promise of 3 s for the whole handover. The probes take 1 s to time out, and the rule then wanted 1.6 s of faults.
The intervals with late probes now count, which is calculated at 1.5 to 1.9 s. The tests of shared faults pass unchanged.

## Measurements

One shard of 100,000 records with seeded pads ran at 3,000 operations/s with retries, with all 27 processes and the generator on eight busy cores. Each row is one run.

| Cluster's files | The leader is killed | It returns | Errors |
| --- | --- | --- | --- |
| In memory | The longest request took 1.17 s. | Stores resumed after 0.35 s, and the backlog was gone after about 0.45 s. | None |
| On a disk that other tests saturated | 4.0 s | The transfer took 1.6 s. Jobs were at the end of their lag before it, and requests later waited up to 15 s. | 259 |

In the first row's transfer, the old leader ended its operations in 22 ms, the election took 127, the epoch's first entry 34, the listings 31 and the first pads 132.
**So the target of 100 ms is missed.** The election alone exceeds it, in a process whose Raft leader code has never run.

### A full shard on separate machines

One run each, without the earlier checkpoints and the rule for a cut link. The build also had a thread for the reads of rounds and a new schedule, so no gain belongs to one change.

| Event | Before | After | Target |
| --- | --- | --- | --- |
| A planned return, without retries | 2,011 failures at 6,560/s, and 2,760 at 13,125/s | No failure at 13,125/s. No answer for 0.58 s, and waits of up to 1.26 s. | No failure: met. 100 ms: **missed**. |
| The leader is killed at 13,125/s | Fetches waited up to 11.6 s. | No error. Stores waited up to 1.7 s, and fetches up to 2.9 s. | 2 s: **missed** for fetches |
| Everything is killed, at 6,560/s | 43 s, with a refill of 21 s | **55 s,** with a refill of 13.5 s | 30 s: **missed** |

After the kill, the new leader had 1.2 to 1.6 of its 8 cores idle, and its JIT compilers still took about 1.7.

| The restart's phase | Seconds | Limited by |
| --- | --- | --- |
| The processes start | 7 to 10 | Mostly the main thread, which first touches the heap |
| The checkpoint is loaded, and a leader elected | 4 to 7 | |
| 100 MB of Raft log are replayed | 27 | The shard's thread, which was 98% busy |
| The refill | 13.5 | Probably the leader's link: it received 290 to 345 MB/s, a probe's round trip was 89 ms, and the job threads were a third busy. |

So the replay costs 270 ns per byte, where 100 was calculated. With checkpoints after 64 MiB it takes up to 18 s, and a restart 28 to 46 s; that is calculated.
To stay under 30 s, a full shard needs a checkpoint about every 30 s, or a faster replay together with a smaller refill. Neither was built, since the effect of frequent checkpoints on the p99 is not measured.

### Why fetches waited 2.9 s

The new leader's metrics, sampled every few seconds, give this for the kill at 13,125/s:

| Seconds after the kill | What happened |
| --- | --- |
| 0 to 0.3 | The failure was detected, and the successor elected. |
| to 0.5 | The epoch's first entry and the listings |
| to 2.4 | It took only 21 rounds, of 494 steps in the mean, and committed 38 log entries. The compilers used 7 s of CPU time, and the shard's thread 1.7. Misses waited about 1 s for a round, and **1,137 requests were refused** with `overloaded`. |
| to 4 | Those clients retried after `Retry-After`, which is 1 s. They are the waits over 1.8 s. |

The first guess was the restart of the unfinished jobs, but they had used only 45% of their lag. The queue of misses drops what has waited for 0.75 s, which suits an overload and not a backlog.
A leader now drops nothing in its first 3 s, and admits 8,192 reads for 4,096. In `TakeoverTest` that turns 1,250 refusals of 11,000 into none, with the same longest wait of 1.1 s.

The planned transfer refused nothing. Its 1.3 s were 0.2 for the election, 0.2 until the listings, 0.2 until the first answer, and the backlog of those in a process whose compilers took 9 s of CPU time in 4 s.
The warm-up lacks HTTP, TLS and Raft. To reach 100 ms, the target would have to run all that code, and check the providers before the election; neither is built.

### The restart at full size

The logs of [that run](time-table-full-size.md), in which the last refill ended after 134 s, show two causes that one shard cannot have.

| Cause | Evidence | Change |
| --- | --- | --- |
| The gateways that loaded their checkpoints first won all their elections. The preferred leader's head start was 0.6 s, and loads differ by seconds. | Gateways that began one refill took 15 to 35 s. One with two took 41 and 43 s, one with three 43 to 51 s, and another with three had finished none after 57 s. | The other members wait while the preferred leader is running and could win (`CandidacyDelay`). |
| A refill's own traffic made its leader slower than members that had finished theirs. | Four shards moved in the middle of a refill, for round trips of 192 to 776 ms, and began again. Those were the last to end. | For its first 60 s, such a leader moves to a cold member only for a fault. |

A transfer right after the election was rejected: Ratis allows none before the log has been replayed, and by then the preferred leader may be 10 s behind.

### Slow gateways

The independent scripts for a leader's slow disk, its packet loss, another credential's attachments and imports, and a failed transfer each passed once on this engine, and so did their controls.
The import raised the other credential's p99 1.1 times, and 1.6 times in its control.
