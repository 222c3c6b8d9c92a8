# U1: two labels of a log batch were linked to one record

## Found by
The leakage suite. Its failing rows were deleted in d795fcc2, which a model noticed when it read the history.

## Symptom
On a busy shard, a provider's best guesses of such pairs were right 5 to 12% of the time. The limit is 0.05.

## Cause
Up to 4 fragments of a record shared a batch of 8 to 10 pages. A batch just above the floor had no cover, and more fragments than most.

## Fix
A busy shard's floor is 8 times the mean square root of the pages that recent batches needed, from 8 to 32, and a batch has whole groups of 8.
Pairs of fragments grow with the stored pages and all pairs with the square of the size, so their ratio stays small. The floor depends
only on earlier volumes, and a batch never takes a shorter rest of an extent. A quiet shard's floor stays 8, since it hides the type of each operation.

The guess is still better than a guess among all pages. It is worse than the limit where the floor lags: on a quiet shard whose stores nearly
all have 3 or 4 fragments, and in the first batches of a burst. That follows from the sizes, and was not measured.

## Test
The eight rows are back with their limit and workloads. CI runs a row on 12,000 records, whose control without `LOG_PADDING` scores
0.064 to 0.120 on three seeds. `LogBatchLeakageTest` and `BusyRoundTest` are unchanged.

| Operations per round, 12,000 records | 5 | 10 | 20 | 30 | 100 |
| --- | --- | --- | --- | --- | --- |
| Linked, before | 0.008 | 0.018 | 0.032 | 0.118 | 0.060 |
| **Linked, after** | 0.008 | 0.012 | 0.008 | 0.014 | 0.012 |
| Log pages per operation, before | 1.54 | 0.80 | 0.40 | 0.28 | 0.16 |
| Log pages per operation, after | 1.54 | 0.99 | 0.84 | 0.57 | 0.34 |

On 200,000 records, seven of the eight rows scored 0.004 to 0.020, on builds before the last changes to the extents. The eighth, busy at a
load of 5, ran out of its 3 GB of heap.

`KnownLeaksTest` scores the same run with the ground truth permuted. That control's limit had been set to 5 hits after its result was seen.
It is now computed: the Poisson quantile of the exact chance rate, at the significance of three standard errors. That allows 2 hits, and the run had none.

## Cost
A busy shard writes up to twice the log pages. A batch leaves after half a round delay only if it fills the higher floor; the median latency
of all operations at a load of 100 rose from 11.8 to 14.0 ms. Empty pages advance the shuffle pool's clock, so where memory does not end the delays first,
they last up to 30% less time: the 500 best guesses by two known times rose from 0.32 to 0.345 (12,000 records, load 20, mean of three seeds).
A store of 16 MiB in virtual time takes 1.05 s on a quiet shard, as before, and 1.19 s instead of 0.93 s beside 3,000 operations/s. The ready log
extents last half as long while a provider has no write quorum.

## Attempts that failed
One fragment per batch scored 0.034 to 0.054 and doubled a store's latency; see [log-leakage.md](../log-leakage.md). It was not tried again,
since the number of batches would show a record's size, which `LogBatchLeakageTest` forbids.
