# The leakage runs of release 0.2.0

These were published with that release. [growing-pool.md](growing-pool.md) has what changed since.

## Limits that are not met

The full suite exits with 1 because of the first two rows, and `--large-shard` because of the last two. The small suite passes.

| A provider can | When | Measured | Limit |
| --- | --- | --- | --- |
| Name two labels of a log batch that hold one record, since 2 to 4 fragments share a batch | 30 to 100 operations per round | 0.05 to 0.12 | 0.05 |
| Confirm a fetch from a known store, at 0.1% false positives | A quiet shard | 0.010 to 0.017, with a standard error of 0.005 | 0.012 |
| The same | 1,000,000 records, at 5 operations per round | 0.022 | 0.012 |
| Confirm the fetch of a chart of 32 records | 1,000,000 records | 0.15 to 0.18 | 0.10 |

The shuffle pool's delay stops growing at 32 times `relocation_floor`, so larger shards leak more. No shard of over 1,000,000 records has been measured.
Log pages are not held to two limits of data pages: 0.001 for pairing labels across providers, and 0.35 for popular records.

## Measured results

The tests get the providers' request logs and files, and the knowledge in their name. They are also told the boundaries of rounds, the sweep's
position, which gets are the sweep's or a refill's, each label's stripe, and which share a reconstruction rebuilds. Classifiers train on one
half of the ground truth and are scored on the other. Pair and popularity tests score the 500 most confident guesses, so their standard error
is up to 0.02. Each figure is one run with seed 1, default settings, six nodes per provider, and a `cache_mib` of about 5% of the records.

*Quiet* is one sequential client on 20,000 records. *Busy* is Zipfian, on 200,000, with pages and records of a sixth of the default size.
*Large* makes 2% of the records 64 KiB. *Hot* gives one of 20,000 records half of all stores. 24% of operations are stores, and scoring starts once the sweep runs.

The busy workload, on the production shard code in virtual time. Bold figures exceed their limit.

| Operations per round | 1 | 5 | 30 | 100 | Limit |
| --- | --- | --- | --- | --- | --- |
| Confirming a fetch from a known store | **0.017** | 0.008 | 0.005 | 0.002 | 0.012 |
| Label to record by two known times | 0.232 | 0.253 | 0.234 | 0.152 | 0.33 |
| The same, for the worst interval | 0.252 | 0.284 | 0.240 | 0.157 | 0.38 |
| The same, the 500 best guesses | 0.174 | 0.350 | 0.334 | 0.152 | 0.40 |
| The same, ranked by posterior | 0.450 | 0.368 | 0.454 | 0.302 | 0.60 |
| The same, ranked with flush counts and nodes | 0.232 | 0.442 | 0.342 | 0.164 | 0.60 |
| Retired labels, two logs pooled | 0.027 | 0.040 | 0.070 | 0.031 | 0.12 |
| Those of cache misses, with a trained classifier | 0.184 | 0.207 | 0.137 | 0.048 | 0.27 |
| Chance, for a label of a miss | 0.125 | 0.125 | 0.081 | 0.030 | |
| Label to record by a known store time | 0.037 | 0.037 | 0.040 | 0.035 | 0.10 |
| Label of a store, by delaying its put | 0.125 | 0.128 | 0.123 | 0.105 | chance |
| Its chance | 0.125 | 0.125 | 0.123 | 0.105 | |
| Label to the most popular 1% of records | 0.016 | 0.018 | 0.066 | 0.078 | 0.35 |
| The same, among retired labels | 0.028 | 0.028 | 0.060 | 0.080 | 0.53 |
| The same, within a log batch | 0.038 | 0.083 | 0.366 | 0.548 | chance |
| Its chance | 0.031 | 0.081 | 0.361 | 0.548 | |
| Two versions of one record | 0.000 | 0.000 | 0.000 | 0.000 | 0.05 |
| The same, in the write-ahead log | 0.000 | 0.000 | 0.012 | 0.012 | 0.05 |
| Two fragments, read up to 8 rounds apart | 0.000 | 0.006 | 0.020 | 0.018 | 0.05 |
| Two fragments, in the write-ahead log | 0.002 | 0.014 | **0.102** | **0.076** | 0.05 |
| A log page and its flush | 0.000 | 0.000 | 0.000 | 0.000 | 0.03 |
| Log labels, two logs pooled | 0.004 | 0.004 | 0.004 | 0.004 | 0.05 |

The next two tables are from commit 9ed665e, in which fragments close at random providers.

| Operations per round | 1 | 5 | 30 | 100 | Limit |
| --- | --- | --- | --- | --- | --- |
| Confirming the fetch of a chart | 0.043 | 0.095 | 0.076 | 0.081 | 0.10 |
| Six changes of leader: labels of a refill, two logs pooled | 0.006 | 0.010 | 0.013 | 0.012 | 0.27 |
| The same: confirming a fetch | 0.010 | 0.004 | 0.005 | 0.001 | 0.012 |
| The same: two known times, the 500 best guesses | 0.164 | 0.326 | 0.348 | 0.170 | 0.40 |
| A provider that closes nearly half of the write-ahead log: known store time | 0.068 | 0.062 | 0.065 | 0.051 | 0.10 |
| The same: two fragments, in the write-ahead log | 0.004 | 0.018 | **0.098** | **0.074** | 0.05 |
| 1,000,000 records: two known times, the 500 best guesses | 0.466 | 0.496 | | 0.366 | 0.50 |
| The same: confirming a fetch | 0.011 | **0.022** | | 0.005 | 0.012 |
| The same: confirming the fetch of a chart | **0.184** | | | **0.152** | 0.10 |

- *Confirming* is the true-positive rate at 0.1% false positives, so chance is 0.001. It scores the misses that follow a
  store, among the fifth of all misses with the shortest interval since the record's previous store or miss.
- A *chart* is 32 records that are always stored and fetched together. Charts hold a tenth of the records, and each is accessed
  about twice per sweep period. The test scores the half with the shortest interval, about 170 fetches.
- *Ranked by posterior* scores the most confident eighth of the guesses, which is 500 of every 4,000.
- *Chance*, as a limit, is a uniform guess within the log batch, plus three standard errors.
- At a load of 1, cache hits start no round, so a round averages 1.8 operations, or 3.5 with charts. Empty cells are not measured.

On real clusters of 27 processes, each on 8 cores with its data in `/dev/shm`:

| Test | Run | Success | Chance | Limit |
| --- | --- | --- | --- | --- |
| Label to the hottest record | hot: quiet, busy | 0.002, 0.000 | 0.0005 | 0.22 |
| Label to the most popular 1% of records | busy | 0.062 | 0.053 | 0.35 |
| The same, trained on a random half | busy | 0.078 | 0.053 | 0.45 |
| Label to a page of overwritten records | busy | 0.130 | 0.070 | 0.27 |
| Label to record by a known store time, with nodes and order | quiet | 0.039 | 0.029 | 0.10 |
| Label of a store, by delaying its put | quiet | 0.155 | 0.125 | 0.176 |
| Label to record by a known fetch time, with nodes and order | quiet | 0.128 | 0.125 | 0.20 |
| By a known fetch time, just after a change of leader | quiet | 0.130 | 0.125 | 0.20 |
| Label to record by two known times | quiet, busy | 0.137, 0.152 | 0.125, 0.030 | 0.33 |
| The same, the 500 best guesses | quiet, busy | 0.118, 0.164 | 0.125, 0.028 | 0.40 |
| Store or miss, by the round's requests | quiet | 0.370 | 0.256 | 0.40 |
| The same, with timing and backup size | quiet; large, quiet | 0.370, 0.352 | 0.256, 0.251 | 0.42, 0.48 |
| Two versions of one record | quiet, hot, busy | 0.000 | under 0.001 | 0.05 |
| An item and its relocation | quiet, busy | 0.000, 0.002 | under 0.001 | 0.03 |
| Two fragments of one record | busy | 0.042 | under 0.001 | 0.05 |
| | large: quiet, busy | 0.008, 0.018 | under 0.001 | 0.05 |
| The same, read up to 8 rounds apart | busy | 0.050 | under 0.001 | 0.05 |
| | large: quiet, busy | 0.004, 0.020 | under 0.001 | 0.05, 0.25 |
| Two fragments, in the write-ahead log | large: quiet, busy | 0.004, **0.052** | under 0.001 | 0.05 |
| Labels across providers, by order in logs and on disk | quiet | 0.00003, 0.00004 | 0.00002, 0.00001 | 0.001 |
| Live labels, two logs pooled | quiet, busy | 0.00007, 0.00001 | up to 0.00005 | 0.002 |
| Retired labels, two logs pooled | quiet, busy | 0.031, 0.031 | 0.103, 0.025 | 0.16, 0.12 |
| The same, with a trained classifier | quiet, busy | 0.032, 0.033 | 0.022, 0.023 | 0.18, 0.06 |
| Backup labels, two logs pooled | quiet, busy | 0.012, 0.008 | under 0.001 | 0.05 |
