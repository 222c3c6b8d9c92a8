# U4 (open): known times link accesses above chance

## Found by
The leakage suite, whose limits for these tests are above chance.

## Symptom
A chart's fetch is confirmed 7% of the time at 0.1% false positives, and 49% at 1%. Two known times name a label one time in four.
On 200,000 records, a chart's previous access is named up to 8% of the time.

## Cause
A record is flushed within the pool's delay of its last access, so the age of a label that is read dates that access.

## Fix
Shared delays, below, about halve the leak of charts; `PoolDelaysTest` checks them. The rest probably takes an oblivious store.

## Test
The limit of 0.02 for naming now applies to 200,000 records too, so the full suite fails. `KnownLeaksTest` has three expected failures
against chance, which CI runs on 12,000 records at 30 operations per round: two known times (0.25; chance 0.08), confirming a chart at
1% false positives, and naming its previous access (0.44; chance 0.02). The controls are synthetic traces with
independent puts, in that class and in `BayesAttackerTest`. `PoolDelaysTest` fails if draws are not shared, are shared between fragments, or are never renewed.

## Cost
None.

## Attempts that failed
One run each, on 200,000 records at a load of 30 with seed 1. Earlier ones are in [growing-pool.md](../growing-pool.md).

| Change | A record | A chart | At 1% false positives | Naming |
| --- | --- | --- | --- | --- |
| Before the padding of U1 | 0.004 | 0.065 | 0.45 | 0.058 |
| With that padding | 0.004 | 0.066 | 0.45 | 0.066 |
| A longest delay of all live pages | 0.004 | 0.061 | 0.45 | 0.060 |
| The same, with 1/8 of the shard in the pool | 0.002 | 0.018 | 0.16 | 0.019 |
| **Shared delays, kept** | 0.004 | 0.036 | 0.29 | 0.038 |

- Memory ends the delays, so a longer bound alone gains nothing. Four times the memory barely meets the limit, exceeds `cache_mib`, and
  lengthens the refill.
- *Shared delays:* the entries of 256 retired pages share one draw for each fragment index, and add a jitter of 0.15 of the longest delay. A chart's
  flush times then no longer average out. Its runs had a longest delay of half the live pages, and reflected delays at 0, not 0.03. On 1,000,000 records it scored 0.029, 0.25 and
  0.006 for charts. The attacker does not model the sharing, and one who knows a neighbouring access learns the draw.
