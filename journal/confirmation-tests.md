# Tests that confirm a fetch, and a limit for every row

## Problem

The suite asked which label holds a record. It never asked whether a fetch is of a record whose store time is known, and a
model of the write path said that a provider can tell. Another 36 rows had no limit. A write path with a write-ahead log and a
shuffle pool is planned, and its tests and limits had to exist before its results do.

## The tests

| Test | Definition | Limit |
| --- | --- | --- |
| `FETCH_CONFIRMATION` | A likelihood ratio over the put times of a round's reads, relative to the known store. Null samples pair one fetch's interval with another's reads. | 0.012 at 0.1% false positives |
| `CHART_CONFIRMATION` | The same, summed over all subsets of as many reads as the chart has pages | 0.10 |
| `TWO_TIMES_SELECTIVE` (existed) | The 500 best guesses by a lower confidence bound | 0.40 |
| `TWO_TIMES_POSTERIOR` | The best eighth of the guesses by posterior | 0.60 |
| `DELAYED_STORES` (changed) | Which label of the delayed put holds the store | chance |

The new tests see only intervals and ages, and learn the distribution of the lag between store and put. They take a store's
time from the first page that holds it, so a log page must reach the observer as not relocated, and its flush as relocated. As in
the model, the provider is told how many pages a fetch needed.

`DELAYED_STORES` used to guess among all puts of the round. With a log, that would include flushes, which a provider can
tell from the put that it delayed, so every design would exceed chance. It now guesses within that request. Its range is still 0.09 to 0.25.

## Results on the current write path

The shard code is that of 3dbbf75, which schedules rounds without faults as 0.1.0 does. Virtual time, 200,000 records, seed 1, one run each.
Each cell is **suite / model**. The other loads are in [paged-engine.md](paged-engine.md#measured-results).

| Operations per round | 1 | 5 | 30 | 100 |
| --- | --- | --- | --- | --- |
| Confirming a fetch | 0.114 / 0.20 | 0.163 / 0.21 | 0.228 / 0.22 | 0.068 / 0.075 |
| Confirming a chart | 0.77 / 0.93 | 0.75 / 0.93 | 0.91 / 0.92 | 0.96 / 0.96 |
| 500 best guesses | 0.14 / 0.71 | 0.39 / 0.63 | 0.59 / 0.62 | 0.72 / 0.71 |
| The same, by posterior | 0.11 / 0.65 | 0.40 / 0.58 | 0.63 / 0.66 | 0.76 / 0.80 |
| Delayed put (suite / chance) | 0.18 / 0.12 | 0.25 / 0.13 | 0.20 / 0.09 | 0.09 / 0.03 |

At 30 and 100 every test fails, and agrees with the model. At 1 and 5 the model is higher, and both rankings of two known times
pass. The model of 0.1.0 has no page groups: a quiet round really reads 8 pages of one age, which hides the label but
not the age, so confirmation still fails. The suite also has fewer samples there, 669 fetches at a load of 1. The two causes
were not measured separately. The 500 best guesses at 5 are on the limit: 0.39 here, and 0.43 in the release's run.

## Do the tests still find the leak of a log?

No such write path exists, so the model's trace of one was fed to the suite's classifiers. Each cell is **suite / model**:

| Operations per round | Fetch | Chart | By posterior |
| --- | --- | --- | --- |
| 30 | 0.0038 / 0.0049 | 0.047 / 0.046 | 0.52 / 0.51 |
| 100 | 0.0036 / 0.0035 | 0.051 / 0.040 | 0.35 / 0.33 |

The standard error is about 0.0006 for a fetch and 0.013 for a chart. `KnownTimeTestsTest` keeps three synthetic write paths: direct,
a short flush delay, and an independent flush.

## The rule for the 36 limits

The first case that applies:

1. The new write path has a target for the test: use it. "Chance" is the run's own chance rate plus three standard errors.
2. The test already has a limit that holds at every load: use it.
3. A row of the small suite, which must not fail by noise: twice the greatest of 12 runs.
4. Otherwise no regression: the greatest figure for that test and workload, at any load, plus four standard errors, rounded to 0.01.
   Figures are from the release's security page. Its busy cluster was overloaded, so busy rows also count one virtual run at 100 operations
   per round. The standard error counts at most 4,000 guesses, because guesses of one round are correlated.

| Rows | Count | Case | Basis | Limit |
| --- | --- | --- | --- | --- |
| 500 best guesses: quiet, busy, five loads | 7 | 1 | | 0.40 |
| Delayed put: quiet, five loads | 6 | 1 | | chance |
| Retired labels: hot | 1 | 2 | 0.058 in virtual time | 0.12 |
| Fragments: small, fragmented | 1 | 3 | 0.026 to 0.076 in virtual time, three seeds at each of four loads | 0.15 |
| Two known times, worst interval: five loads | 5 | 4 | 0.35 | 0.38 |
| Retired labels of misses: five loads | 5 | 4 | 0.24 | 0.27 |
| Popular records among retired labels: five loads | 5 | 4 | 0.44 | 0.53 |
| Popular records, random halves: busy | 1 | 4 | 0.366 | 0.45 |
| Overwritten pages: busy | 1 | 4 | 0.200 | 0.27 |
| Retired labels, trained: quiet, busy | 2 | 4 | 0.158, 0.049 | 0.18, 0.06 |
| Store or miss with latency: quiet, large | 2 | 4 | 0.332, 0.394 | 0.42, 0.48 |

Loads 1 and 5 were added with the same limits. In three runs at each load, every virtual row of case 4 passed; the closest was popular records
at 0.47. No row on a real cluster was run with its new limit.

## Wrong guesses

- **The first classifier matched the model on today's path, and found half the leak of a log:** 0.0025 against 0.0049. It put all
  intervals below a sixteenth of the sweep period into one bucket. With 64 steps it found the leak, but then lost on small samples of today's
  path (0.088 against 0.114 at a load of 1). The test now tries both and reports the better.
- **The model's chart rate gives no test on a quiet shard.** The sweep is faster there and relocates most charts before their fetch. At a load of 5
  the model confirmed 0.14, and at 1 it had too few samples. The suite keeps two accesses per chart and sweep period instead, and the model's
  chart figures at 1 and 5 above use that rate. With it, the model of the log scores 0.02 and 0.04, so the limit can be met.
- **Case 4 would have made the small row flaky.** It gives 0.06 from the documented 0.03, and one run of 12 scored 0.076.

## Left

- The tests ran on 200,000 records only. The 500 best guesses are to stay below 0.50 on the largest deployed shard, and no row has that size.
- The provider does not yet use log batches, flush times, stripes or reconstructions. The delayed put uses only a label's later history, which a log page
  does not have, so it needs new features then.
- The suite does not delay puts. It gives the provider the result of doing so, which holds only without a spare node.
