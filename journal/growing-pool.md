# A shuffle pool that grows with the shard, and that no provider can empty

## Problem

In release 0.2.0 the pool's delay was a fixed number of pages, so its fraction of a shard fell as the shard grew. An earlier experiment
confirmed the fetch of a chart 0.93 of the time on 3.75 million records. A provider could also make the pool flush by omitting log extents
from its listings. [paged-engine.md](paged-engine.md#measured-results) has the last results. Figures here are single runs in
virtual time, at 0.1% false positives and with seed 1, unless stated.

## The delay

Three changes went in together, as that experiment had chosen them. Their separate gains are its figures, and were not measured again.

| Change | A chart on 3.75 million records, load 30 |
| --- | --- |
| The clock no longer moves to the end of each tick, and the cap is gone | 0.93 to 0.12 |
| Beta(2, 4) up to 3/8 of the live pages, in 256 MiB | 0.105 |
| Memory of 5% of the records | 0.063; this suite measures 0.070 to 0.071 on three seeds |

One function draws every delay: the rest of Beta(2, 4) after a given age. A store has age 0, an inherited entry its page's age, and an
unrequested entry 0.95, which keeps the mean that it had before.

| Waiting entries' part of the memory (1 million records, load 30) | Fetch | Chart | Naming the previous access | Slots flushed per operation |
| --- | --- | --- | --- | --- |
| **0.5** | 0.0042 | 0.074 | 0.015 | 0.595 |
| 0.65 | 0.0040 | 0.054 | 0.009 | 0.603 |

Half was kept. It meets the limits, and the cost of a smaller cache on the hospital workload was not measured. This is the first thing to
try for more margin. On 200,000 records a chart scored 0.099 and 0.082 in two builds, close to its limit of 0.10; the suite rounds that
shard's memory down to 3 MiB. Naming a previous access scores 0.025 to 0.08 there, because there are few accesses to choose from.

Bundles of 0.2.0 store the default `cache_mib` as 256, and a gateway cannot tell that from a choice. It treats 256 in such a bundle as unset.

## Lies

| Lie | How it shortened delays | Now |
| --- | --- | --- |
| Omitted log extents, or a forgery report on one | The whole pool flushed | The extent is logged again, dead pages included |
| A forgery report on a data extent; low space | Entries of extents behind the sweep flushed | Their pages are logged again |
| A share withheld until the fetch times out | The entry counted as unrequested, with 3% of the mean delay | The leader remembers the request |
| A share withheld until the window is too long | The entry flushed on arrival | Its page is logged again |
| Failed log batches | Each advanced the clock | Only durable ones do |

A provider that omits log extents, reports forgeries and reports low space for a second in eight, on 200,000 records at a load of 5:

| | Fetch | Chart | Flushed, logged per operation |
| --- | --- | --- | --- |
| Honest | 0.007 | 0.044 | 1.76, 1.26 |
| Lying, with forced flushes | 0.054 | 0.248 | 3.74, 1.14 |
| **Lying, with rewrites** | 0.007 | 0.037 | 1.79, 1.49 |

Two options were rejected without a run. Logging the whole pool again would release the extent, but costs gigabytes for one extent.
Logging only live pages would tell the provider how many of an extent's entries have left. A rewrite uses `Relocate`, which 0.2.0 applies.

Its price is that a dead extent stays until the window passes it.

### Rewrites before a takeover

A new leader takes an entry's age from the pages after it in the window, which include rewritten ones. That was listed as a small, unmeasured
leak, which was a wrong guess. A leader could rewrite as many pages as the longest delay, and a provider can also cause the takeover. In
`PoolDelayLeakageTest`, entries that had just been fetched were left with under 0.1% of their delay.

| Option | Verdict |
| --- | --- |
| Mark rewritten pages in the directory | Exact, but not built. It needs a command that 0.2.0 cannot apply, and counts over the window. |
| Send the clock to the successor | Not built. A provider can cut off the successor too. |
| Draw a whole delay for each inherited entry | Not built. Frequent takeovers would keep the window at its bound. |
| **A small budget, which the new leader assumes to be spent** | Those entries keep over 97%. Other inherited entries wait up to a fifth of the longest delay more. |

The budget fell from the longest delay plus 1/2 of the retired pages to 1/16 of it plus 1/8. A lost log extent beyond that waits for repair.
With the lying provider above, a fetch and a chart still score 0.007 and 0.038. Two known times after changes of leader fell from
0.230, 0.294, 0.332 and 0.168 to 0.116, 0.290, 0.302 and 0.136, but the larger pool has a part in that. The first 2,048 pages of each leader remain unaccounted.

### A faster sweep

Reports of forged data extents start sweeps, which advance the pool's clock. In these runs, on 200,000 records at a load of 1, a temporary patch of
`ProviderLies` made one node report them from the start of scoring. *Slow* sends one operation in eight rounds.

| Provider | Pages read per operation | Fetch | Chart | Naming; its chance |
| --- | --- | --- | --- | --- |
| Honest | 2.7 | 0.006 | 0.030 | 0.017; 0.0006 |
| Lying | 3.0 | 0.006 | 0.028 | 0.019; 0.0007 |
| Honest, slow | 2.9 | 0.006 | 0.028 | 0.025; 0.0007 |
| Lying, slow | 3.5 | 0.006 | 0.029 | 0.021; 0.0008 |
| Lying, without the limit of three sweeps | 14.3 | 0.002 | 0.001 | 0.030; 0.006 |

The guess was that a sweep separates the requests made during it. But it also relocates their records again, which erases more than it shows.
The attacker was not told which requests fell in a sweep, and false reports of spare space were not tried.

## The traced run

The suite's request logs need 26 GB for a million records. The earlier experiment patched the reader and the sealer out of the shard.
Instead, the mock providers now decrypt each label to its slot and free a share when it is read. The shard code is unchanged, and
3.75 million records take 13 GB and 14 to 40 minutes on one core. Its profile is flat, so no cheap speed-up is left; a million
records took 11 to 13 minutes on a loaded machine, which is why CI starts them first.

## Wrong guess: the quiet shard's short delays

The row for confirming a fetch at a load of 1 failed on the records of the initial load. The guess was that a small shard's delays are
too short. A least delay of 20,000 pages, which fills the pool's memory from the first store, changed nothing: 0.018 against 0.016 on three seeds.

A placebo found the cause. It scores each query against the reads of *another* record's fetch at about the same time. Four seeds, two providers each:

| Null samples | Loaded records with short intervals (3,584 samples): real, placebo | All loaded records (45,328): real, placebo |
| --- | --- | --- |
| From any time of the run | 0.015, 0.012 | 0.0086, 0.0078 |
| **From the nearest 2% of fetches** | 0.002, 0.003 | 0.0019, 0.0013 |

The load puts most pages in a few rounds, so the ages of any round's cover give away its time. The test recognized the time of the fetch,
which a provider knows anyway. Its limit stayed, and its synthetic leaks still fail it. `BayesAttacker` still draws null samples from
the whole run, and meets the limit that way.

## Other changes to tests

- **Two fragments in a busy log batch** scored 0.05 to 0.12 against 0.05, which is how often two pages of a batch hold one record. It missed
  that the early send counted only first fragments. `LogBatchLeakageTest` replaces it; its five cases with other fragments fail without that fix.
- **The control of relocations** fell from 0.044-0.058 to 0.026-0.068 on four seeds, around its limit of 0.03. With staggering off too it scores 0.088 to 0.116.
- **Trained pairing of retired labels** has a control again: 0.029 with staggering and 0.159 without. The limit of 0.06 is the busy run's, and was chosen after these results.

## Two failing rows

One run of the whole suite failed on popular records within a log batch, at a load of 5: 0.095 against a limit of 0.094 and a chance of 0.081.
The previous build scored 0.082 there. The evidence points to sampling error, and the limit was not moved.

| Check | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Gain over chance, on the suite's 4,000 batches | 0.014 | 0.000 | 0.008 |
| The same, on all 8,000 | 0.007 | 0.001 | 0.000 |
| The mean of 30 other samples of 4,000 | 0.004 | 0.002 | 0.001 |
| Chi-square of popular pages by position, 7 degrees of freedom | 13.7 | 4.4 | 2.8 |

The most frequent position differs between the seeds. The limit of three standard errors allows neither for taking the best classifier
nor for the number of such rows.

A review found that null samples included fetches of the query's own round, which hold the true page. Without them the older test confirms a record
0.001, 0.007 and 0.004 of the time at loads of 1, 5 and 30, and a chart 0.054 at 30. At 100 it scores 0.141 against 0.10. Other seeds gave 0.105, 0.058, 0.072, 0.074.
It has 185 samples, and few distinct null pairs set its threshold. `BayesAttacker` scores 0.082 to 0.088 on that workload with 4,000.

### Their fixes

Memory, not the longest delay, ends the delays, and it left a chart's true rate near 0.09. With 185 samples the standard error is at least
0.02, so the row had to fail often. Waiting entries now get 1/32 of the shard's bytes, at most 65% of the memory.

| 200,000 records | Half of the memory | **65%** |
| --- | --- | --- |
| The older test at loads of 1, 5, 30 and 100 | 0.030, 0.074, 0.054, 0.141 | 0.015, 0.059, 0.033, 0.054 |
| `BayesAttacker` at loads of 30 and 100 | 0.093, 0.091 | 0.070, 0.063 |
| Slots flushed per operation at a load of 100 | 0.587 | 0.595 |

The cache loses 30% of its memory, and a cold refill reads more pages; neither cost was measured on the hospital workload. Commit ccf1c3ed
raised the default memory instead, but the benchmark allows only 5% of the records.

The row for popular records needed no change of the product, since `LogBatchLeakageTest` shows uniform positions. It now scores all batches
instead of 4,000, which lowers the allowed gain over chance from 0.013 to 0.009. That was chosen after the failure. The failing build's gain
on all batches, 0.007, is 2.3 standard errors; the next two builds have 0.003 and 0.000. No control shows that this row can fail.

## Tried and left

- Waiting for 16 pages of credit before a read round raised the goodput of fetches on a saturated link by about 7%, in one run. It changes
  the shape of rounds, and the leakage runs had started.
- The pool's indexes took 15% of the shard thread on a full shard. They now link entries directly; the gain was not measured by itself.
