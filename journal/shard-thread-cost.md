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

It was not kept then, but is part of the next section. With compiled code the longest task did not shrink; the refill's first batch is the untested suspect. One of the simulation's seeds also failed
`PADS_SURVIVE_A_LOSS` with it, after several disks had been wiped.

## Second pass: work off the thread, and one index

`perf` with the CPU clock sampled the leader of `tools/bench/large-shard` at 13,125/s, on a shared machine. A temporary log line gave the start
and end of each task over 3 ms, which assigned the samples to tasks. Unlike JFR, this shows the kernel and the collector's barriers.
Its pages of 512 bytes overstate the backup, which had 4.6% on separate machines. Each column is one run of 20 s, in percent of that run's samples.

| Work | Before | After | Change |
| --- | --- | --- | --- |
| Sealing and splitting the backup | 16.0 | 0 | On the worker thread |
| Callbacks of a log entry | 8.9 | 6.5 | The pool has no index of its own. The successor's copy finds its entries, and reports those that die. |
| Delivering read pages | 5.7 | 5.0 | Entries are decoded and their ids hashed on the transport's threads. |
| Starting a fetch, with its prefetch | 7.5 | 6.6 | The cache has one table, and a hit only relinks a node. |
| `Directory.applyLogEntry` | 8.6 | 11.4 | It now also frees dead pool entries. |
| Share reads | 6.0 | 6.6 | A prefetch pass; no gain is visible. |
| Sealing log batches | 3.0 | 4.1 | Unchanged, so it is a yardstick |
| ZGC's barriers, outside compiled code | 7.1 | 8.1 | Unchanged |
| The thread's load | 73% | 63% | The machine's load differed between the runs. |

The changes were not timed one by one. **The aim was half the CPU time, and it is missed.** The profile is flat and mostly cache misses.

| Long task | Found | Now |
| --- | --- | --- |
| `TermIndex.valueOf`, which at every 4,096th value scans Ratis's tables of old terms | 46 ms, once in 20 s | Not called on this thread |
| A log entry, then its answers, several rounds and a flush | 12 to 31 ms with a backlog | The log entry, each round and each flush have their own tasks. |
| The cache's `LinkedHashMap` rehashes all records | By reading the code | Linear hashing splits two buckets per insertion. |
| Repair computes all labels of an extent, twice | By counting steps | Once, on the worker thread |
| A new leader starts up to 32,768 waiting operations | By reading the code | 256 per task |
| A new leader's first flushes run `Long.compress` in the interpreter | 18 ms | A multiplication |
| A new leader's first task: the snapshot for its full backup, in cold code | 52 ms | **Remains.** A snapshot visits every extent. |
| The tick that checks each waiting fetch against the refill | 18 to 21 ms | Prefetched, and **not sliced** |
| One full read round, or the log entry of one flush | 3 to 15 ms | **Remains.** Both have fixed limits. |

`findLastPinningExtent`, the fallback of `UnreadPages` and the list copy at a takeover were in none of the longest tasks, and are unchanged.

**Not built: sealing log batches on another thread.** A batch takes a few tenths of a millisecond. Two more wake-ups and a second
wait for the shard thread would probably cost a store more than that.

Two tests depend on their seed, which showed when the random choices changed. In `noStoreWaitsForALateProviderWithoutSpareNodes` the ready log
extents barely last for the 100 ms of load: a store waited in 1 of 197 cases before these changes, and in 1 of 200 after. It is unchanged.
`idleShardSweepsUntilNodesHaveTheirReserve` never reached low space for 2 of 22 seeds before and 5 of 22 after, and now reads the store three times.
