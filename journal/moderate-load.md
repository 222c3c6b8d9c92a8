# Unlinkability between quiet and busy

## Problem

The suite tested 1 and 100 operations per round. A shard of the full-size cluster has about 30. All
figures here are from `verify leakage --workload busy --virtual-load N`, one run each. The standard error
is about 0.007 for two known times (limit 0.33) and 0.02 for the 500 best guesses. The limit for retired labels is 0.12.

| Operations per round | Two known times | 500 best | Retired labels | Writes/op |
| --- | --- | --- | --- | --- |
| 3 | 0.27 → 0.19 | 0.37 → 0.26 | 0.26 → 0.09 | 2.90 → 2.89 |
| 10 | 0.45 → 0.28 | 0.86 → 0.43 | 0.37 → 0.08 | 0.805 → 0.807 |
| 20 | 0.50 → 0.31 | 0.91 → 0.50 | 0.36 → 0.10 | 0.414 → 0.463 |
| 30 | 0.47 → 0.29 | 0.90 → 0.58 | 0.28 → 0.09 | 0.359 → 0.425 |
| 60 | 0.36 → 0.29 | 0.85 → 0.68 | 0.15 → 0.07 | 0.350 → 0.350 |
| 100 | 0.29 → 0.23 | 0.75 → 0.68 | 0.09 → 0.05 | 0.338 → 0.339 |

## Cause

A pad's age dated its page to within a quarter of a sweep period, so a round's reads fell into about three
classes of age. Retired labels scored 3 / (reads per round) from 10 operations per round up. Two known times scores
0.25 for the closing share, whose age is nearly unique, plus a term of that form for pads. Random
cover is rarely in the miss's class, and the sweep's reads never are. With 8 reads, chance alone is 0.125, over
the limit, so no choice of pages is enough while all providers read the same pages in a round.

## Options

At 30 operations per round. Rows marked * have 100,000 records, which adds about 0.012 writes; the others
have 200,000. "Wide" is a pad delay uniform from 0 to 8/3 pools; it had been from 1/3 to 7/3.

| Mechanism | Two times | Retired | Writes/op | Space |
| --- | --- | --- | --- | --- |
| None | 0.470 | 0.281 | 0.359 | |
| Staggering and free decoys (dead pages, or in place of cover) | 0.408 | 0.142 | 0.362 | |
| The same, with live decoys up to 12 reads | 0.338 | 0.104 | 0.417 | |
| That, with decoys not staggered | 0.311 | 0.178 | 0.417 | |
| That, with decoys for all misses, whatever last wrote the record | 0.326 | 0.091 | 0.451 | |
| That, without the random reads of dead pages | 0.329 | 0.105 | 0.418 | |
| Wide pool of 0.16 and staggering, no decoys* | 0.396 | 0.141 | 0.363 | +10% |
| Wide pool of 0.16 and free decoys, no staggering* | 0.334 | 0.218 | 0.374 | +10% |
| Wide pool of 0.16, staggering and free decoys* | 0.339 | 0.122 | 0.371 | +10% |
| The same, with a pool of 0.20* | 0.333 | 0.108 | 0.372 | +18% |
| Wide pool of 0.16, staggering, live decoys up to 10 reads* | 0.318 | 0.099 | 0.406 | +10% |
| Wide pool of 0.20, staggering, live decoys up to 12 reads* | 0.263 | 0.080 | 0.432 | +19% |
| **Wide pool of 0.16, staggering, live decoys up to 12 reads, no random reads of dead pages** | 0.286 | 0.090 | 0.425 | +10% |

20 operations per round decided the choice. There, free decoys alone gave 0.369 with a pool of 0.16 and 0.351 with
0.20, and live decoys with the old pool gave 0.360, or 0.327 when wide. No option without live decoys met the limits.

## Cost

`simulation/run page-cost --records 100000 --shards 1 --max-record-bytes 65536`, in pages per operation.
Stored bytes rose by 11 to 12% in every row. No fetch waits for a later round, and the median
latency in virtual time stayed at about 9 ms.

| Workload | Operations per round | Before | After | Change |
| --- | --- | --- | --- | --- |
| `hospital` | 15 | 0.554 | 0.555 | none |
| | 30 | 0.291 | 0.317 | +9% |
| | 30, space factor 2 | 0.359 | 0.382 | +7% |
| | 60 | 0.259 | 0.270 | +4% |
| | 102 | 0.251 | 0.253 | +1% |
| `uniform` | 7 | 1.199 | 1.336 | +11% |
| | 36 | 0.950 | 0.949 | none |

## Popular records

The score of 0.386 on random halves was mostly an artifact, with a small leak under it. Its chance rate, 0.314,
counts unused pads, which hold no record. Among labels that were read, chance is 0.347. By age at the read, the
rate is 0.30 to 0.35, and 0.39 for the oldest sixth (20,000 labels). So the leak is a factor of 1.12, and
500 guesses add noise of 0.02. It was not fixed. The suite now reports the test among retired labels, and the
busy row has a control: without the cache it scores 0.91.

## Wrong guesses and hazards

- Decoys only for young pages would have passed the test, which scores the fifth of misses with the shortest
  interval. That would be tuning to the test, so the suite now also reports the worst fifth, with finer ages.
- Staggering made the refill leak. Its batches were consecutive in order of retirement, so a label that had been
  read rounds after its neighbors was cover. A wholly random refill failed `FailoverTest`: 2 of 30 fetches
  failed on a slow link. Keeping only the batch that a fetch waits for consecutive still broke invariant 7.
  The refill is now wholly random, and its progress restarts the timeout of the fetches that wait for it.
  Batches of 128 or 256 pages were hedged on a 15 MB/s link, and up to 10 of 30 operations failed; 64 are not.
- The mechanisms weakened four controls. Without sorted requests, the trained pairing fell from 1.00 to 0.50, and without
  read-once, two known times fell from 0.86 to 0.64; their limits were tightened from 0.60 to 0.30 and 0.45.
  The control of page groups fell to 0.078 on an overloaded machine and now runs in virtual time (0.13 to 0.16).
  The control of dead-page reads fell to 0.56 until it also excluded dead decoys.

## Still missed

- With finer ages, two known times scores 0.34 at 15 to 20 operations per round.
- Space factor 2 has fewer dead pages and more sweep reads: 0.369 at 15, 0.348 at 20 and 0.314 at 30.
- Staggering hides only pages that no client waits for. Those of misses are paired at twice chance.
- Two versions of one record scores up to 0.032 (limit 0.05). It was not measured at those loads before.
- Shards of more than 200,000 records were not measured.
