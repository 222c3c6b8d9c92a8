# Cache misses and tasks on the shard thread

## Problem

On separate machines the thread of a full-size shard needed 52 µs per operation. Applying log entries took 10 to 20% of that, and 17%
was outside Java: each of 10,000 node replies a second cost a task, a reading of the CPU clock and a search for pending work.

## Method

`tools/simulation/run large-shard` with 3.75 million records, for 60 virtual seconds at 13,125 operations/s, under JFR on a shared
machine. Its total CPU time varied by a quarter within one run, so the table gives samples per 1,000 samples of the backup's
encryption, which none of the changes touches. Each column is one run, and the changes were measured together.

| Samples in | Before | After |
| --- | --- | --- |
| `Directory.applyLogEntry` | 272 | 174; 220 in a later run |
| `PageReader.readShares` | 356 | 300; 359 in a later run |
| Everything but the backup | 2,247 | 1,867 |

The later run included changes to the pools. Only the directory's gain clearly exceeds the noise.

## Changes

- The window had a hash index, only so that a quarantined page could leave it early. Each slot now keeps the 16-bit
  number of its block in the window, and that block is searched. One flag bit would have needed a scan of the whole window.
- A log entry prefetches the pages that lose an entry and the pads that it spends, and a read prefetches its pages.
- Extents share equal formats and replica sets.
- Replies that arrive while the thread is busy share a task, up to 16 or 0.5 ms. A finished read's hedge timer causes no search for work.
- The CPU clock is read once per millisecond of tasks.

Virtual time has no wake-ups and no busy thread, so the gain of the last two is not measured here.

**Not built: waking the thread only for a read's last reply.** The first reply passes the barrier for cache hits, and the
hedge threshold samples the third of four, so one wake-up in four would be saved.

## Reads while nodes are down

A local cluster had eight nodes per provider, 60,000 records and 2,500 operations/s, and lost two nodes of each provider. In 15 s of JFR,
the shard thread's samples rose from 193 to 317, and 94 of those were in handling replies: MACs, decoding and opening the pages. With
that work on the transport's threads they rose from 256 to 378 in another run, with 40 in handling replies. No request failed in either run.
What remains is mostly the sorting of a batch's labels to find a share's stripe, at 33 samples.

## A leader on separate machines

Of 2,025 JFR samples at 13,125/s, 38% applied log entries and their callbacks, 20% sent rounds, 11% packed flushes and drew pads,
11% handled read replies and 7% started operations. The costliest method was the directory's row lookup, with 9%; no other exceeded 3%.
`DueHeap.remove`, `findLastPinningExtent` and the fallback of `UnreadPages` are linear in the extents, but were not among the first 50.

## Tried: slicing a backlog

One task started at most 64 operations and one flush. The test was a cold takeover of 100,000 records in virtual time, with 3,000
waiting operations, three times in one JVM on a shared machine.

| Most in one task | Before | Sliced |
| --- | --- | --- |
| Rounds | 5, 5, 5 | 2, 2, 2 |
| Page reads started | 1,334, 1,302, 1,258 | 931, 938, 1,132 |
| CPU time, ms | 77, 29, 34 | 34, 33, 31 |

It is not kept. With compiled code the longest task did not shrink; the refill's first batch is the untested suspect. One of the simulation's seeds also failed
`PADS_SURVIVE_A_LOSS` with it, after several disks had been wiped.
