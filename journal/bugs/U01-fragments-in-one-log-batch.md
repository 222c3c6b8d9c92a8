# U1 (open): two labels of a log batch are linked to one record

## Found by
The leakage suite. Its failing rows were deleted in d795fcc2, which a model noticed when it read the history.

## Symptom
On a busy shard, a provider's best guesses of such pairs are right 5 to 12% of the time. The limit is 0.05.

## Cause
Up to 4 fragments of a record share a batch of 8 to 10 pages.

## Fix
None yet, and the suite still lacks the deleted rows.

## Test
`KnownLeaksTest.twoLabelsOfALogBatchAreNotLinked`, which is expected to fail: 0.122 on 12,000 records at 30 operations per round.
With the ground truth permuted among the log pages, the same run scores 0.

## Cost
None.

## Attempts that failed
One fragment per batch scored 0.034 to 0.054 and doubled a store's latency; see [log-leakage.md](../log-leakage.md). It was not tried again.
