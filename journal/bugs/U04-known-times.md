# U4 (open): known times link accesses above chance

## Found by
The leakage suite, whose limits for these tests are above chance.

## Symptom
A chart's fetch is confirmed 7% of the time at 0.1% false positives, and 49% at 1%. Two known times name a label one time in four.
On 200,000 records, a chart's previous access is named up to 8% of the time.

## Cause
A record is flushed within the pool's delay of its last access, so the age of a label that is read dates that access.

## Fix
None yet. It probably takes an oblivious store.

## Test
`KnownLeaksTest` has three expected failures, at 30 operations per round:

| Test | Records | Score | Limit |
| --- | --- | --- | --- |
| Two known times | 12,000 | 0.244 | chance, 0.082 |
| Confirming a chart | 200,000 | 0.074 | chance, 0.001 |
| Naming its previous access | 200,000 | 0.055 | 0.02 |

The last two took over 5 minutes on a busy machine, so they run only with `-Dleakage.includesCharts=true`. The controls are synthetic traces with
independent puts, in that class and in `BayesAttackerTest`.

## Cost
None.

## Attempts that failed
None since those of [growing-pool.md](../growing-pool.md).
