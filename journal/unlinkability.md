# Unlinkability: what each mechanism gains and costs

[paged-engine.md](paged-engine.md#security) has the last results. This entry has the control runs, the
experiments behind each mechanism, and the effect of each setting. [moderate-load.md](moderate-load.md)
continues it, and replaces the random reads of dead pages.

## Each mechanism by itself

From one `vadelma verify leakage --small`, before the changes under "Shrinking the known leaks": real nodes, default page size, 4,000 records (12,000 for
large-busy), one mechanism off in each run. Each cell is **on → off**. Written, read and stored count
shares at one provider, without the backup. Chance is for the run with everything on.

| Mechanism | Workload | Test | Success | Chance | Written/op | Read/op | Stored | p50 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cache | Zipfian | popular records | 0.108 → 0.484 | 0.163 | 0.39 → 0.47 | 0.38 → 0.46 | 9,292 → 8,862 | 37 → 40 |
| Read-once | Zipfian | two known times | 0.324 → 0.863 | 0.112 | 0.39 → 0.36 | 0.38 → 0.54 | 9,292 → 10,372 | 37 → 38 |
| Relocation floor | quiet | relocation | 0.000 → 0.100 | 0.0008 | 6.72 → 9.76 | 6.63 → 9.71 | 8,648 → 8,248 | 7.4 → 6.0 |
| Pad pool | quiet | log order | 0.0001 → 0.125 | 0.0001 | 6.72 → 6.74 | 6.63 → 6.65 | 8,648 → 6,312 | 7.4 → 5.1 |
| Round floor | quiet | known fetch time | 0.132 → 1.000 | 0.125 | 6.72 → 0.59 | 6.63 → 0.58 | 8,648 → 4,838 | 7.4 → 2.8 |
| Sorted requests | Zipfian | retired labels, trained | 0.265 → 1.000 | 0.120 | 0.39 → 0.38 | 0.38 → 0.36 | 9,292 → 9,078 | 37 → 46 |
| Page groups | quiet | retired labels | 0.100 → 0.250 | 0.125 | 6.72 → 6.59 | 6.63 → 6.56 | 8,648 → 8,496 | 7.4 → 7.6 |
| Page groups | large-busy | fragments, 8 rounds apart | 0.006 → 0.252 | 0.0004 | 1.47 → 0.84 | 1.46 → 0.80 | 35,911 → 34,499 | 206 → 25 |
| Write-order sweep | Zipfian | popular records | 0.108 → 0.418 | 0.163 | 0.39 → 0.43 | 0.38 → 0.41 | not comparable | 37 → 13 |
| Dead-page reads | fragmented | overwritten pages | 0.600 → 0.958 | 0.137 | 1.16 → 1.23 | 1.14 → 1.08 | 18,020 → 17,681 | 125 → 113 |
| Fragment spreading | busy, 200,000 records | fragments, 8 rounds apart | 0.018 → 0.160 | 0.00001 | 0.36 → 0.36 | 0.36 → 0.36 | 345,425 → 343,790 | 25 → 200 |

**The latency column supports no conclusion.** The machine's load average was between 100 and 300
on 32 cores, and repeats of the unchanged Zipfian run gave 37 to 65 ms. The same overload moves the operations per round,
and with them the Zipfian pages per operation, by about 10%.
[rounds-and-pools.md](rounds-and-pools.md) counts pages in virtual time, without that noise.

- The round floor is the one large cost, and only on a quiet shard: 11 times the writes.
- The pad pool costs space only: 37% here, where its minimum of 1,024 is large against the store.
- The cache and the relocation floor save pages, because both serve fetches from memory. The floor's
  saving is inflated here: its 1,000 entries are a quarter of this store.
- Read-once looks free at 20 operations per round, because the floor would write those pages anyway.
  At 100 per round on 12,000 records it costs 0.37 writes per operation against 0.16.
- The sweep's control asks providers to delete each page when it dies. Nodes free only whole extents,
  so that run shows the leak and not the space that such a design would save.
- The directory backup adds 0.02 to 0.06 shares per operation in these busy runs, and 0.34 in the quiet one.

## Choosing page groups, in the model

Two rows had a goal beyond the original design. These figures are from the Python model that the
suite was ported from, with one seed.

**Retired labels with two logs pooled, quiet** (20,000 records; goal 0.16):

| Mechanism | Retired labels | Writes/op | Store time | Fetch time | Two times |
| --- | --- | --- | --- | --- | --- |
| Random cover reads | 0.389 | 8.70 | 0.072 | 0.131 | 0.158 |
| The same, with a uniform delay in the relocation pool | 0.397 | 8.72 | 0.058 | 0.128 | 0.138 |
| A pad pool four times as large | 0.154 | 8.70 | 0.103 | 0.131 | 0.132 |
| **Quiet rounds read the aligned group of 8** | 0.101 | 8.72 | 0.053 | 0.118 | 0.144 |
| The same, with writes padded to a group boundary | 0.099 | 8.72 | 0.042 | 0.119 | 0.129 |
| Groups in all rounds | 0.099 | 8.70 | 0.047 | 0.119 | 0.119 |

The larger pad pool reaches the goal but breaks the limit of 0.10 on store time, and costs space.
Groups are free where cover is sent anyway. Groups in all rounds multiply a busy shard's writes.

**Two fragments, busy, 2% at 64 KiB** (200,000 records, 50,000 pads; goal 0.05). Four fragments a
round unless stated. The last column is the cost on the busy workload with ordinary sizes.

| Mechanism | Adjacent rounds | Up to 8 rounds apart | Two times | Writes/op | Ordinary sizes |
| --- | --- | --- | --- | --- | --- |
| Spreading only | 0.268 | 0.676 | 0.244 | 0.91 | 0.41 |
| One fragment a round | 0.018 | 0.484 | 0.224 | 0.91 | 0.41 |
| Fragments stay 30 times as long in the pool | 0.122 | 0.678 | 0.228 | 0.88 | |
| Stored fragments are relocated once at once | 0.142 | 0.290 | 0.226 | 0.92 | |
| Both | 0.064 | 0.082 | 0.228 | 0.91 | 0.41 |
| Both, 100 times as long | 0.048 | 0.036 | 0.229 | 0.88 | |
| Groups for all multi-page records (one fragment a round here, four in the last column) | 0.002 | | 0.155 | 2.31 | 0.64 |
| **Groups for records of 5 or more fragments** | 0.010 | 0.072 | 0.195 | 1.62 | 0.42 |

Records of up to 4 fragments need no group, because their fragments close at different providers.
That threshold is what makes groups cost 2% and not 56% on ordinary sizes. Long residence is cheaper
in writes, but keeps most large records in gateway memory and makes a new leader read them all again.

## Wrong guesses

- **One fragment a round seemed to meet the goal for free** (0.018). The model's test pairs only adjacent
  rounds, and fragments that close at one provider are four rounds apart. A test that looks 8 rounds
  ahead scored 0.484. That test is now in the suite, and it is the only one that catches the
  control of fragment spreading: the original test gave 0.014 there.
- **A long residence in the pool was expected to hide fragments.** The leak is in freshly stored
  fragments, which never pass through the pool.
- **0.10 for retired labels is below chance, which is no safer than chance.** Ranking by age pairs the closing
  shares of two providers, which are never of one page. A trained classifier that avoids this scores
  0.16, so the suite reports both.
- **Unsorted requests were expected to show the real read.** In a group they do not (0.13). They give
  away the pairing across providers, completely.
- **The read-once control passed its limit at first** (0.28). The log reader took a second read at
  another node for a hedge. A request now counts as a hedge only if all its labels were just read.
- **The dead-page control showed nothing at first.** The test waited for deletions, which lag the sweep by
  the age of the pads. Looking for unread labels behind the cursor finds the leak.
- **The first randomness test failed on its own fixture**, because it detected `java.util.Random`.

## False alarms of the hedge check

"A hedge repeats a whole get request" failed in 5 of 6 runs on an overloaded machine, with 2 to 6
partial requests of 85 to 216. The request logs showed two causes, both in the check:

- It exempted items with fewer than three puts, to allow the retry of a share that a node lacks. A
  delayed put also makes a node lack a share. It now exempts exactly the items that a node logged as
  missing, 4 to 39 in a run. That alone repaired one of the five runs.
- After an election, the new leader's refill was counted as a hedge of its predecessor's requests.
  Only a repetition by the same leader counts now.

The narrowed check still fails on a broken system. With `HedgedRead` changed so that its timer hedges
only the first label, the faulty run reported 9 partial requests of 57. `RepeatedRequestChecksTest` keeps that case.

## Labels in two rounds

An overloaded cluster of 108 nodes once reported 83,376 of 1.8 million labels as written in two rounds
([scaling.md](scaling.md)). Its logs are gone, so the cause was reproduced with the old checker, at 1,000 operations/s:

| Faults | Repeated writes | Repeated reads |
| --- | --- | --- |
| Two gateways paused for 3 s each, so leaders change | 0 of 229,956 | 9,350 |
| Then one provider node paused for 7 s | 2,624 of 433,156 | 9,374 |

All 2,624 were equal requests that reached a second replica over 5 s after the first, which the checker
took for another round. The gateway of that version had no code that sends a put again. So the likely
cause is lagging nodes; the guess that changes of leader repeat writes was wrong. They repeat reads, by design.

The checks on rounds used to be skipped for a whole run after one failed get or one election. They now
run always, for each label: the ground truth says in which rounds a put left, and which page's get failed. On logs
without ground truth, `--had-faults` checks writes without the time limit, and cannot check reads.

## Shrinking the known leaks

Figures in this section and the next are from the production shard classes in virtual time, with
providers in memory, scored by the suite's tests at full size. That scratch driver is not in the
repository. It gives exactly 100 operations per round on a loaded machine, and it agreed with a real cluster:
0.321 against 0.318 for two known times, 0.099 against 0.098 for retired labels, 0.940 against 0.946 for store or
miss. Each figure is one run. The standard error is about 0.007 for two known times, and 0.02 for 500 guesses.

Together the changes cost no bytes: `simulation/run page-cost` on `hospital` with 100,000 records gave
14.26 KB per operation before and 14.17 after. Disk space rose by 4.6%.

### Store or miss, on a quiet shard

A round without a miss used to read the sweep's group, which is recognizable by age.

| Mechanism | Success (chance 0.26) | Writes/op |
| --- | --- | --- |
| The sweep replaces cover | 0.940 | 8.27 |
| A store reads a random group, and the sweep reads only when it is behind | 0.384 | 8.78 |
| **The same, and the sweep counts the slots in flight** | 0.290, 0.298 | 8.78, 8.69 |
| The same, and the round's size is chosen before its store is packed | 0.280, 0.298 | 8.78, 8.69 |

The earlier estimate that this doubles a quiet shard's reads was wrong: random reads retire most groups
before the sweep reaches them. The remaining 0.384 was first blamed on the backup's size. The cause was that a miss is
answered before its round commits and a store after, so the sweep saw 8 more pages in the round after a store.

### Backup labels

| Mechanism | Small quiet run | Cost |
| --- | --- | --- |
| Four shares leave together | 0.642 | |
| Batches padded to 8 pages (calculated, not built) | 0.125 | up to 7 pages every 50 ms |
| **A pool of 32 pads in each backup extent** | 0.014 | 32 pages per extent: 0.0001 per `hospital` operation |

These two scores are from real clusters. Recovery has no directory, which had seemed to rule out a pad pool. It needs none if the choices
are a keyed function of the page id: the reader repeats them in order.

Backup requests stay recognizable, because their extents are never read and are deleted out of write order.
Sending them inside rounds would not change that. They would have to lie in data extents and be read
by the sweep, and recovery could then find them only by reading whole data extents. That was not built.

### Dead pages

Clients never ask for a dead page, so dead pages collected among those that only the sweep reads. For each requested
page, a busy round now draws one unread page and reads it if it is dead. Nothing is relocated, and the sweep has one read fewer later.

| Test | Before | After |
| --- | --- | --- |
| Hottest record, two seeds (chance 0.095) | 0.236, 0.202 | 0.182, 0.140 |
| Two versions, the same runs | 0.052, 0.032 | 0.040, 0.006 |
| Overwritten pages, the same runs (chance 0.032) | 0.214, 0.220 | 0.100, 0.068 |
| Writes/op | 0.883 | 0.886, 0.888 |

Writing only the last version of a record in a round, with the larger pad pool, then gave 0.092 for the hottest record.

### Two known times, on a busy shard

The closing share of a stored record is written in the round of the store, and is read in the round of the miss.
Among the 20 or so other misses of that round, a label of that exact age is rare. Only a second label of
that age lowers the precision of selective guesses, and reading it relocates a page.

| Change, each by itself unless stated | Two times | 500 best guesses | Retired labels | Writes/op | Stored shares |
| --- | --- | --- | --- | --- | --- |
| None: pad pool 0.10, relocation floor 1,000 | 0.321 | 0.788 | 0.099 | 0.362 | 344,000 |
| A decoy of the same age and closing provider, for 4% of misses | 0.312 | 0.780 | 0.097 | 0.372 | 343,000 |
| The same for every miss | 0.158 | 0.490 | 0.067 | 0.581 | 345,000 |
| Groups of 8 for every miss | 0.064 | 0.126 | 0.027 | 2.050 | 345,000 |
| A decoy only if a dead page of that age exists | 0.274 | 0.708 | 0.101 | 0.360 | 347,000 |
| Dead pages at random times | 0.307 | 0.784 | 0.099 | 0.364 | 346,000 |
| Pad delays spread a third wider | 0.304 | 0.834 | 0.095 | 0.360 | 354,000 |
| Pad pool 0.20 | 0.307 | 0.872 | 0.058 | 0.358 | 412,000 |
| Relocation floor 4,000 | 0.291 | 0.656 | 0.101 | 0.357 | 348,000 |
| Dead pages, pad pool 0.14 and floor 3,000 | 0.259 | 0.712 | 0.076 | 0.358 | 374,000 |
| **Dead pages, pad pool 0.125 and floor 2,000**, with one version per round | 0.271 | 0.704 | 0.087 | 0.347 | 362,000 |

So 3% more writes gain nothing measurable, halving the precision costs 60%, and 0.13 costs 5.7 times the writes. This leak stays.

- Dead decoys are free, but they raised the test of popular records from 0.16 to 0.31.
- A larger pad pool makes selective guesses better, probably because fewer young pads are in use to imitate a closing share.
- The floor's saving in writes is not real: the cache kept its size here. A larger floor also lengthens a new leader's refill,
  so it grows with the store only up to twice its setting.
- That bound makes the gain small on large shards. With 800,000 records, two known times gave 0.329, the 500 best guesses 0.904, and retired labels 0.100.
- Packing each store with relocated entries came afterwards, and took two known times back to 0.296.

## The effect of each setting

`./vadelma verify leakage --workload busy,quiet --set KEY=VALUE` runs these on real clusters. Bold figures exceed the limit of
the default workload. Busy, at 10,000 operations/s:

| Setting | Two times | 500 best | Retired labels | The same, trained | Popular records | Overwritten pages | Fragments, 8 rounds | Writes/op | Reads/op | Stored shares |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Limit | 0.33 | | 0.12 | | 0.35 | | 0.05 | | | |
| Defaults, but a round delay of 10 ms (100 operations per round) | 0.296 | 0.744 | 0.090 | 0.094 | 0.268 | 0.152 | 0.016 | 0.335 | 0.334 | 361,000 |
| Round delay 6 ms (60 per round) | **0.364** | 0.812 | **0.149** | 0.151 | 0.278 | 0.158 | 0.010 | 0.343 | 0.342 | 363,000 |
| Round delay 3 ms (30 per round) | **0.474** | 0.898 | **0.293** | 0.300 | 0.272 | 0.132 | 0.022 | 0.346 | 0.343 | 362,000 |
| Seeded shares | **0.342** | 0.810 | 0.090 | 0.168 | **0.390** | 0.164 | 0.016 | 0.337 | 0.336 | 362,000 |
| The same, on a real cluster | **0.356** | 0.772 | 0.089 | 0.165 | **0.384** | 0.162 | 0.024 | 0.338 | 0.337 | 361,000 |
| Seeded shares, `pad_pool_fraction` 0.4 | 0.313 | 0.780 | 0.039 | 0.082 | **0.384** | 0.124 | 0.016 | 0.338 | 0.333 | 539,000 |
| Dead pages are not read | 0.292 | 0.750 | 0.099 | 0.101 | 0.258 | 1.000 | 0.030 | 0.336 | 0.307 | 361,000 |
| Earlier relocation: `relocation_floor` 100, so 200 entries | 0.314 | 0.956 | 0.088 | 0.090 | 0.242 | 0.108 | 0.028 | 0.342 | 0.342 | 361,000 |
| Later relocation: `relocation_floor` 8,000 | 0.255 | 0.622 | 0.094 | 0.096 | 0.260 | 0.162 | 0.024 | 0.322 | 0.321 | 367,000 |

Chance for the first four columns is 0.03 at 10 ms, 0.05 at 6 ms and 0.10 at 3 ms. For popular records it is 0.33, and 0.23 with the large pad pool.

Quiet:

| Setting | Store time | Fetch time | Two times | Retired labels | Relocation | Writes/op |
| --- | --- | --- | --- | --- | --- | --- |
| Limit | 0.10 | 0.20 | 0.33 | 0.16 | 0.03 | |
| Defaults | 0.051 | 0.128 | 0.123 | 0.101 | 0.000 | 8.60 |
| Seeded shares | **0.111** | 0.128 | 0.128 | 0.101 | 0.000 | 8.60 |
| Seeded shares, `pad_pool_fraction` 0.4 | **0.110** | 0.133 | 0.124 | 0.098 | 0.000 | 8.64 |
| Dead pages are not read | 0.049 | 0.127 | 0.127 | 0.099 | 0.002 | 8.63 |
| `relocation_floor` 100 | 0.048 | 0.129 | 0.139 | 0.100 | 0.000 | 8.95 |
| `relocation_floor` 8,000 | 0.055 | 0.127 | 0.127 | 0.100 | 0.002 | 6.22 |

- Operations per round matter more than any other setting. A shard between quiet and busy leaks most.
- The tests ignored item sizes at first, and so could not have seen what seeded shares reveal. They now use them.
- Seeds do not make a large pad pool free. An extent mixes pads and closing shares, and stays until the last page that uses one of its
  pads is swept. A pool of 0.4 therefore stores 49% more of both. It cannot be much larger, or the sweep would fence pads before their use.

## Open

- The adaptive round delay lengthens rounds on an overloaded machine, so the suite then understates the busy rows: 0.227 for two known
  times at 142 operations per round, against 0.284 at 100. The suite prints the round size but does not bound it.
- The test of popular records scores below chance on the busy run, because it trains on the older half of the items and
  scores the younger, and the reverse. With random halves it gave 0.394 at a chance of 0.330. Its limit of 0.35 dates from a chance of 0.215,
  before stores were packed with relocated entries. The suite reports both forms.
- That packing also weakened the control of the write-order sweep, to between 0.22 and 0.37 against a limit of 0.30, and one whole run failed on it.
  The control now uses the test of overwritten pages on the same run: over four seeds, 0.10 to 0.15 with the mechanism and 0.57 to 0.73 without.
  That limit, 0.35, and the limit for store or miss, 0.40, were set after seeing results.
