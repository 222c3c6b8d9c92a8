# Checking that the shard thread's work is bounded

## Problem

Release 0.2.0 was built on shards of 300,000 records, where a scan of all extents or pads costs little. Nothing failed when
one was added.

## Options

| Option | Kept |
| --- | --- |
| Time the tasks in CI | No; times vary with the machine. `tools/simulation/run large-shard` does it on demand. |
| Counters in the product | No; a new scan would have no counter. Not built. |
| **Instrument every backward branch and array copy, also in `java.util` and fastutil** | Yes, as `BoundedWorkTest` |

Totals alone are too coarse. With the old scans, the steps per operation grew only 1.18-fold from 100,000 to 400,000 records,
while single methods grew 3-fold. So the test samples the stack after a fixed number of steps, and limits each method's growth
too. The limits were chosen after those exploratory counts. The test then found two more scans: of all log extents on each slow
tick, and `PriorityQueue.remove` in the pad pool.

| Steps per | 100,000 records | 400,000 records | Longest task |
| --- | --- | --- | --- |
| Operation | 832 | 901 | 54,391; 62,375 |
| Idle second | 29,689 | 31,533 | 4,872; 8,372 |
| Inherited page | 373 | 353 | 241,274; 235,292 |
| Repair task | 113,364 | 119,818 | 89,820; 92,315 |

It does not see `clone`, the zeroing of new arrays, or loops in `java.util.concurrent`. Listings and sliced scans grow until
their caps, which the smaller shard does not reach, so they count only towards the longest task. The backup's pages are left out.

## Ten million records

One run with `vadelma.workRecords` at 10 million, before the pool's indexes were flattened. **It failed the test's limits**, except for repair tasks.

| Steps per | 100,000 records | 10 million records | Longest task |
| --- | --- | --- | --- |
| Operation | 885 | 2,095 | 56,387; 83,333 |
| Idle second | 29,705 | 61,416 | 4,879; 18,074 |
| Inherited page | 380 | 478 | 240,277; 276,169 |
| Repair task | 113,328 | 99,591 | 89,820; 91,816 |

With 100 times the records, totals grew at most 2.4-fold, the longest task under load 1.5-fold, and that of an idle second 3.7-fold. The two
shards were probably in different phases: the large one opened three times as many pages per operation, swept four times as many, and ran nine times
as many events while idle. That was not confirmed by a second run, and it does not explain everything. The pad queue's methods and the lookup of a
pooled entry's extent grew tenfold, and the timing wheel's buckets grow with the pool. So the run shows no scan of the whole shard, but it does
not show that the two sizes behave alike.

### The cause

The check counted directly after its uniform load, when the cache is cold and the sweep is in live pages. That phase lasts for a number
of operations that grows with the shard. These single runs count again later; cells are steps and pages read per operation.

| Operations per record before the count | 100,000 records | 1 million | 10 million | Later build: 100,000 | 3.75 million |
| --- | --- | --- | --- | --- | --- |
| Almost none | 730; 0.64 | 880; 0.92 | 1,568; 1.80 | 466; 0.63 | 857; 1.52 |
| 0.25 | 779; 0.47 | 760; 0.69 | 828; 0.72 | 482; 0.56 | 501; 0.69 |
| 1 | 740; 0.41 | 787; 0.62 | 881; 0.67 | 483; 0.47 | 528; 0.64 |
| Steps per repair task | 114,056 | 117,468 | 118,627 | 4,341 | 2,496 |
| Steps per inherited page | 416 | 371 | 385 | 334 | 302 |
| Steps per idle second | 29,143 | 34,668 | 51,193 | 29,566 | 44,466 |

So an operation takes 1.06 to 1.19 times the steps at 100 times the records, and the check now warms up in proportion to the size.
`DueHeap.remove` did scan, at 10 steps per operation, and now takes a handle. The later build is that of
[the second pass](shard-thread-cost.md#second-pass-work-off-the-thread-and-one-index); it was not run with 10 million records.
An idle second still exceeds the test's limit of 1.3 at these sizes. Listings are longer, and each slice of a scan is an event.

## Longest tasks at 3.75 million records

From `large-shard` with 32 nodes per provider, in ms of CPU time. These are single runs at load averages of 40 to 90.

| Phase | 0.2.0 | After the scans were removed and repairs sliced | Tasks still over 5 ms |
| --- | --- | --- | --- |
| Steady state | 32 | 5.5 | 1 in 12 s |
| Checkpoint | 32 | under 5 | 0 |
| Nodes restart | 426 | under 5 | 0 |
| Change of leader | 812 | 12.9 | 1 |
| Repair of two nodes per provider | 185 | 14.5 | 44 in 85 s |

The second run began from an image and had a window of 424,000 pages, which is under half of the largest.
