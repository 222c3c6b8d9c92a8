# Making the sweep converge

## Problem

After a store shrank, an idle shard wrote about 1,350 pages a second for ever, until the disks were full. All eight
cases of `SweepConvergenceTest` wrote 26,664 to 29,152 pages in 20 idle seconds on release 0.1.0.

There were three causes, one behind the other.

1. A quiet round swept one group of 8 pages and wrote its floor of 8, empty or not. The backlog could not fall, and
   the pads that each fence dropped were written again, so it grew by 0.3 slots a round.
2. Pages that were written before the store shrank use pads of the old, large pad pool. They pin extents far behind the
   cursor, which the backlog does not count.
3. Nothing ended the sweep if packing could not reach the target, as at the emergency factor of 1.25.

## Options

| Option | Verdict |
| --- | --- |
| An idle round writes only pages that hold something | Not built. The written count would show how many of 8 swept pages were live. |
| **A shard that is behind sweeps up to 64 pages in a quiet round** | Fixes 1. A pass shrinks dead space eightfold, and shows liveness no more finely than a busy round does. |
| Drop the pads that are too old for the smaller pool | Not built. Pages written before the deletes would still pin their pads. |
| **Pages that pin an extent far behind the cursor are urgent** | Fixes 2, with the mechanism of the erasure deadline. |
| Stop after a pass that frees less than an eighth | Not built. It needs a rule for passes under load, and one to resume. |
| **After the last request, the sweep may write twice the stored slots** | Fixes 3. One counter, and termination does not depend on packing. |

The three were measured only together.

## First result

Virtual time, 512-byte pages, 60 s after the last request. No page is written in the next 20 s.

| Case | Live pages | Target | Stored slots |
| --- | --- | --- | --- |
| 80% of 50,000 records deleted, factor 3 | 9,369 | 28,107 | 58,605 |
| The same, factor 2 | 9,369 | 18,738 | 39,536 |
| 95% deleted, factor 2 | 2,331 | 4,662 | 10,104 |
| All deleted | 0 | 4,096 | 6,408 |
| A 4 MiB record deleted beside 5,000 small ones | 558 | 4,096 | 9,128 |

A shrunken store settles at about twice the target, where a steady one takes about 1.45 times: the extents behind the
cursor count as pinned only beyond one more target. Each request renews the credit, so a store that cannot reach its
target and gets a request every minute keeps sweeping.

## A tighter bound

The independent check imported 56,160 FHIR records and deleted 80%. Writes stopped, but 31,574 to 32,443 slots remained,
2.6 times the target, where the manual said "about twice". My guess that one more target behind the cursor was harmless
was wrong for small stores: with the slack and an extent it left nearly as much as before the deletes.

Pages now count as pinning beyond the longest pad delay. That limit applies only to an idle shard whose sweep has been
far behind, because flushing the relocation pool that early would shorten its delays in ordinary quiet traffic.

| Records, fraction kept | Stored per target: before | One pass | Repeated, 8 pages a round | Repeated, 64 pages (kept) | Slots written: before | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| 18,700, a fifth (three seeds) | 2.49 to 2.57 | 2.27 to 2.29 | 1.80 to 2.02 | 1.15 to 1.41 | 13,398 to 13,591 | 16,318 to 16,422 |
| 40,000, a fifth | 2.44 | 2.14 | 1.45 | 1.05 | 29,577 | 34,545 |
| 100,000, a fifth | 2.25 | 2.37 | 1.34 | 0.99 | 74,112 | 87,344 |
| 40,000, a twentieth | 2.15 | 2.15 | 2.25 | 1.43 | 35,255 | 32,303 |
| 100,000, a thousandth | 2.46 | 2.46 | 2.51 | 2.10 | 81,616 | 80,136 |

With 8 pages in a round, one case of `SweepConvergenceTest` still wrote 60 s after its last request. I guessed that the
passes repeated without end and tried a single pass; it failed the same way and freed little. The passes were just slow.

The last row stays above twice the least target. The likely cause is one large extent from before the deletes, so the
manual gives the bound as a sum that includes an extent, and both tests use that sum.

## Why the sweep's rate varies

Three runs of a full shard at 13,125/s swept 2,700, 2,100 and 1,400 pages/s, and only the last met 50 ms. The guess was that
the sweep oscillates and needs pacing.

### Measurement

One run of a `ScaledShard` of 500,000 records in virtual time: a load, then 450 s of fetches and stores at 13,125/s. Rows are means of 10 s.

| Seconds after the load | Swept pages/s | Lowest and highest second | Flushed slots/s |
| --- | --- | --- | --- |
| 50 | 0 | 0 | 3,328 |
| 60 | 2,764 | 2,048; 3,704 | 6,400 |
| 70 | 2,069 | 1,472; 2,496 | 5,248 |
| 110 | 1,440 | 1,216; 1,600 | 4,608 |
| 160 | 947 | 896; 1,024 | 4,147 |
| 220 | 1,472 | 1,344; 1,600 | 4,531 |
| 260 to 450 | 1,299 to 1,446 | 1,024; 1,856 | 4,377 to 4,582 |

The rate does not oscillate. It peaks when the first pass after a load begins, at the values of the two slow runs, and settles at
that of the third. The cursor moves as fast as slots are written and reads the pages that are still unread. The first pass reaches
the load's pages before requests have retired many, and relocating them moves the cursor further. Scaled to 3.75 million records, the
excess lasts about 6 minutes. So the two slow runs were probably before steady state; their traces were not checked for that.

### Options

| Option | Verdict |
| --- | --- |
| Cap the rate during the first pass | Not built. Those pages must be read anyway, so the stored slots would exceed the space factor. |
| Start the first pass early and slowly | Not built. It relocates pages that requests would have retired. |
| Space the requests that follow one flush | Not built. A burst had at most three requests of 64 pages in 10 ms. |
