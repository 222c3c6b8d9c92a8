# Leakage of the log, the shuffle pool and stripes

## Problem

The suite assumed that one round reads, writes and sweeps, and that a put goes whole to three nodes. None of that holds now.
[paged-engine.md](paged-engine.md#measured-results) has the last results. Figures here are single runs in virtual time on 200,000 records,
seed 1, from builds between 946f465 and 9ed665e. The standard error is about 0.02 for 500 guesses or a chart, and 0.002 to 0.004 for confirming a fetch.

## The port

- A round is a read round and what follows it. Counting each log batch as a round would have shortened "8 rounds apart".
- The provider is told which gets are the sweep's or a refill's, which pieces are parity, each label's stripe, and which share a reconstruction
  rebuilds. None of them counts as cover.
- A known store time names the put with the store's log share: a batch at the closing provider, an extent's pads at the others.
- `cache_mib` now includes the pool, so it is at least twice the least pool. Pages shrink by 6, not 8, since 512 bytes is the minimum.

Each new row got the limit of the released test that asks the same question, before its first run. Labels of a refill got that of retired labels of misses,
and a third ranking of the 500 best guesses got that of the posterior. Two released limits cannot apply to log pages, by arithmetic:

- Two providers pair a log page's labels at one over the slots of its extent, 0.004 to 0.03. The 0.001 of data pages needs extents of over 1,000
  slots. The row has the 0.05 of backup labels, which are also written in batches and never read.
- The most popular 1% take most stores, so 0.53 of log pages hold one at 100 operations per round, against the 0.35 of data pages. The row asks
  for no gain over chance within a batch.

## Leaks found

| Leak | Before | Fix | After |
| --- | --- | --- | --- |
| With stripes, a round's first get went to the node with the real read | 0.26, chance 0.12 | Order the gets by label | 0.13 |
| Parity labels were unsorted | exact check | Sort them | |
| Two providers intersect a refill batch with the round of a label's first read (12,000 records) | 0.40; 0.18 after refill batches grew | One order per provider | 0.036 |

The refill's orders cost no bytes. By calculation, a waiting fetch now ends after 80% of the refill on average instead of 50%, and the leader holds up to 1.9
shares per live page meanwhile.

## Confirming a fetch at low load

The model predicted 0.005, but it has neither page groups nor several decoys. Both hide *which label* a miss needs by reading more labels of its age, and
so they confirm *the age*. The limits are 0.012 and 0.40.

| Load | Policy | Confirming | 500 best guesses | Other |
| --- | --- | --- | --- | --- |
| 1 | Groups of 8, as released | 0.031, 0.059 | 0.12 | |
| 1 | Groups of 4; of 2 | 0.029; 0.012 | 0.13; 0.18 | retired labels 0.11; 0.14 (limit 0.12) |
| 1 | Single pages | 0.008 | 0.27 | retired labels 0.16 |
| 1 | Single pages, staggered, up to 3 decoys | 0.039 | 0.09 | |
| 1 | **Single pages, staggered, no decoy** | 0.013, then 0.010 with the larger pool | 0.13, 0.22 | retired labels 0.03 |
| 5 | One decoy, two seeds | 0.016, 0.019 | 0.34 | |
| 5 | A decoy only in rounds of at least 2; 3; 5 misses | 0.010; 0.011; 0.003 | 0.42; 0.42; 0.46 | |
| 5 | One decoy; cover is the youngest of 2 draws; of 4 | 0.010; 0.014 | 0.28; 0.34 | 15%; 25% more pages; 0.013 at a load of 10 |
| 5 | One decoy, and one cover page has a decoy | 0.010 | 0.34 | |
| 5 | **One decoy, and all cover has decoys** | 0.008 | 0.34 | no more pages |

A chart was confirmed 0.13, 0.09 (seed 2) and 0.11 of the time at loads 30, 30 and 100, against 0.10. Giving waiting entries half of the memory instead of 40%,
and unrequested ones a fiftieth of the delay instead of a twentieth, gave 0.054 at both. The two were not measured apart.

All of this was tuned on the seed that the suite reports, and several rows are within one standard error of their limit.

## Each mechanism, switched off

| Mechanism | Without it | Decision |
| --- | --- | --- |
| Page groups for large records | Fragments 0.006 → 0.038, limit 0.05; 3.2 → 1.4 pages per operation with 2% at 64 KiB | Deleted |
| Second and third decoy | No limit exceeded at a load of 20 | Deleted |
| Fragments closing at different providers | No change at a load of 20, but fragments 8 rounds apart 0.018 → 0.060 at 100 | Deleted, then restored; part of the control of spreading |
| `WriteCauses` | With the two rows above, 6% more pages | Kept: it saves bytes |
| Decoys | 500 best guesses 0.32 → 0.47, two known times 0.25 → 0.335 | Control |
| Staggering | Retired labels 0.03 → 0.17 (small) | Control |
| The pool's delay | 500 best guesses 0.52, confirming 0.034 (small) | Control |
| Label order | Known fetch time 0.14 → 0.98 (small) | Control |
| Fragment spreading | Fragments 8 rounds apart 0.03 → 0.13 (small) | Control |
| Cache | Popular records 0.03 → 0.68; only 0.07 on 4,000 records, where the pool serves them | Control at full size only |

The other controls fail as before. Two small rows got stricter limits after their results, to separate them from their controls: two known
times 0.33 → 0.29, and labels of a refill 0.27 → 0.10.

## The miss: fragments in one log batch

A record of up to 4 fragments takes one batch, so two labels of a full batch of 8 to 10 are often of one record: 0.106 at a load of 30, against 0.05.
One fragment per batch gave 0.034, 0.046 and 0.054 in three builds, but took a store of three pages from 19 to 39 ms in `BusyRoundTest`. Spreading only in batches
that are at least half full still took 34 ms. The pair is a guess at the base rate, of labels that no fetch reads, so the latency won and the row fails.

## Other misses

- Confirming a fetch at a load of 1 scored 0.013, 0.010, 0.013 and 0.017 in four builds with the chosen policy, each on about 700 fetches. The mean is just over 0.012.
- On 1,000,000 records the pool's delay is at its bound, and a chart is confirmed 0.18 of the time. A deployed shard of 3.75 million was not run.
- That shard also confirms a fetch at 0.022 at a load of 5. **A four times longer bound hardly helps:** with `relocation_floor=4000` the chart at a load of 1
  scored 0.156. The pool's memory may end the delays first; that was not traced. These runs take 16 to 45 minutes each on 8 cores.
- No control shows the tests of log versions, log labels, popular log pages and a log page's flush failing.

## Wrong guesses

- **Stalling two providers' log batches by 100 ms does not reach the cap.** The share stayed 0.25, probably because the one threshold of all providers
  adapted. Rejecting the batches made the shard refuse stores. Stalling only the first batch of each turn gives 0.43.
- **The rotation of closing providers was judged at one load.** It matters only where a round takes several fragments of a record.
- **Young cover looked free.** It does not help the sweep, and it made the miss the oldest label: a known fetch time rose from 0.14 to 0.20.
- **Flushing each entry at once was no control of the pool.** Every flush of one page wrote 8 slots, and the sweep's 130 reads per operation hid everything.
- **Unsorted requests no longer pair labels across providers** (0.075), because staggering and stripes reorder them. They show the real read instead.

## The leakage runs of release 0.2.0

These were published with that release. [growing-pool.md](growing-pool.md) has what changed since.

### Limits that are not met

The full suite exits with 1 because of the first two rows, and `--large-shard` because of the last two. The small suite passes.

| A provider can | When | Measured | Limit |
| --- | --- | --- | --- |
| Name two labels of a log batch that hold one record, since 2 to 4 fragments share a batch | 30 to 100 operations per round | 0.05 to 0.12 | 0.05 |
| Confirm a fetch from a known store, at 0.1% false positives | A quiet shard | 0.010 to 0.017, with a standard error of 0.005 | 0.012 |
| The same | 1,000,000 records, at 5 operations per round | 0.022 | 0.012 |
| Confirm the fetch of a chart of 32 records | 1,000,000 records | 0.15 to 0.18 | 0.10 |

The shuffle pool's delay stops growing at 32 times `relocation_floor`, so larger shards leak more. No shard of over 1,000,000 records has been measured.
Log pages are not held to two limits of data pages: 0.001 for pairing labels across providers, and 0.35 for popular records.

### Measured results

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
