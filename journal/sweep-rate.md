# Why the sweep's rate varies

## Problem

Three runs of a full shard at 13,125/s swept 2,700, 2,100 and 1,400 pages/s, and only the last met 50 ms. The guess was that
the sweep oscillates and needs pacing.

## Measurement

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

## Options

| Option | Verdict |
| --- | --- |
| Cap the rate during the first pass | Not built. Those pages must be read anyway, so the stored slots would exceed the space factor. |
| Start the first pass early and slowly | Not built. It relocates pages that requests would have retired. |
| Space the requests that follow one flush | Not built. A burst had at most three requests of 64 pages in 10 ms. |
