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

## Result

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
