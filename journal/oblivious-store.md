# An oblivious page store

## Problem

The shuffle pool [bounds what a provider learns](growing-pool.md) and does not end it. A model described a store whose traffic
depends only on volumes: three pads in secretly permuted arrays, and the closing share in a Ring ORAM. It predicted 1.6 to 1.8 times
the disk bytes for `hospital`, twice for `uniform`, and 17 s for a change of leader on 4 million records.

## Verdict

**The log with its shuffle pool stays the default.** The model's costs were right for `hospital` and low for `uniform`. With 5% memory
the oblivious store writes 1.8 and 2.4 times the bytes, and saturates at 0.8 and 0.6 times the rate; in the quietest pair of runs, at 0.66 and 0.41.
The default has failover and repair, and no cheaper parameter saves more than 16% of the bytes. The gap is small enough to reconsider once
a confirmed fetch of a chart is unacceptable: no attacker that was run confirms a fetch better than chance, and workloads of equal volumes gave
traces of the arrays that could not be told apart. In short windows its `hospital` [rate within 25 ms](#the-highest-rate-within-25-ms) is 0.55 to 0.7 times the default's.

## What was built

Commit d6bc6ce4 has the store that was timed, and 6a32a72c its tests. Commit 2c18469d reverts both.
Five more commits on 6a32a72c are merged without their changes: a75a8d59 fixes the store, be48edc2 and eac5230d add measurements, and 499495cc and
89b652a4 the likelihood tests. Check out 89b652a4 to repeat the experiments.
`VADELMA_OBLIVIOUS` selects it through `Mechanisms`. It uses the real write-ahead log, Raft, backup, 4+2 stripes and unchanged provider nodes.

| Part | Implementation |
| --- | --- |
| `ObliviousPool` | A write-back cache in the shuffle pool's place. An entry becomes blocks of 1 KiB when it is evicted or leaves the log window. |
| `BlockStore` | 64 trees of depth 3 and fan-out 4, and 256 pad arrays per provider. The shard thread updates positions, and workers move the bytes of up to 16 rebuilds. |
| `ArrayStorage`, `SlotCipher` | One extent per generation, in the order of its AES labels; AES-GCM per slot; spare pads from a SHA-256 chain |

These omissions favor it:

- Positions and keys exist only in the leader's memory. Each round and rebuild waits for a real commit, which carries no labels or bindings.
- There is no failover, repair, hedging, key rotation or erasure on an idle shard.
- Rebuilds in flight (up to about 20 MB of slots per shard), the position map, and written-back bodies that the successor's copy still holds are outside the memory limit.

## Timings

The first two tables predate a75a8d59, so they include hits from memory outside the limit.
`tools/bench/oblivious-comparison` ran three times on each store, alternating, on one machine with 32 vCPUs (AMD EPYC): three shards,
six nodes per provider, HTTP/2 and `--cache-mib 10`. The default is commit 8b1d7d88. Memory is 10% with 155,000 records and 5% with 310,000, so
the two also differ in size. **Windows are 5 s for saturation and 3 s for rates, before steady state.** No operation failed and no byte was wrong.
The hypervisor withheld 1.1 cores during the default's first run, which voids it; it is the first figure of each cell.

With 1,024 clients; single figures are medians of the three runs:

| Workload, memory | Store | Thousand operations/s | Disk KB/op | Network KB/op | Nodes' CPU µs/op | Stored bytes per live byte | Hit rate |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `hospital`, 5% | Default | 45.2, 52.7, 67.3 | 11.3 | 18.2 | 319 | 24 | 0.75 |
| | Oblivious | 37.9, 42.6, 44.4 | 19.8 | 30.9 | 506 | 30 | 0.76 |
| `hospital`, 10% | Default | 40.5, 55.2, 68.3 | 9.8 | 15.7 | 306 | 29 | 0.80 |
| | Oblivious | 36.3, 42.6, 46.1 | 17.6 | 26.8 | 481 | 43 | 0.80 |
| `uniform`, 5% | Default | 17.9, 20.3, 30.3 | 38.1 | 62.4 | 909 | 23 | 0.04 |
| | Oblivious | 8.9, 12.3, 12.4 | 89.6 | 134.0 | 1,876 | 28 | 0.03 |
| `uniform`, 10% | Default | 14.5, 19.2, 23.8 | 33.3 | 52.9 | 1,154 | 24 | 0.07 |
| | Oblivious | 12.9, 14.3, 15.2 | 69.0 | 105.2 | 1,573 | 42 | 0.06 |

Open loop, fetch / store p99 in ms:

| Workload | Store | Offered | 5% memory | 10% memory |
| --- | --- | --- | --- | --- |
| `hospital` | Default | 12,000 | 21/24, 18/23, 16/18 | 26/34, 22/29, 16/18 |
| | | 20,000 | 20/26, 17/22, 17/22 | 20/25, 20/25, 15/17 |
| | | 30,000 | 24/30, 21/28, 16/20 | 24/32, 20/27, 15/18 |
| | Oblivious | 3,000 | 15/17, 14/16, 15/17 | 16/19, 16/20, 14/18 |
| | | 6,000 | 16/18, 18/24, 15/18 | 17/22, 16/22, 15/21 |
| | | 12,000 | 15/20, 15/19, 16/20 | 18/24, 14/17, 18/18 |
| `uniform` | Default | 2,500 | 25/22, 23/22, 23/22 | 34/38, 24/21, 24/18 |
| | | 8,000 | 20/22, 20/23, 19/19 | 33/45, 21/25, 20/20 |
| | Oblivious | 1,000 | 18/17, 15/14, 26/31 | 20/17, 17/26, 17/18 |
| | | 2,500 | 18/17, 17/16, 20/21 | 19/19, 17/17, 16/16 |

Storing the 310,000 records ran at 27,000 to 32,000 a second by default, and 11,000 to 12,000 on the oblivious store.

The guess that a commit before each miss would break 25 ms was wrong on one machine, so the oblivious rates were chosen too low, and only bound
its limit from below. Across machines that commit adds a round trip, which was not measured.

### The highest rate within 25 ms

`tools/bench/oblivious-rates` ran both stores of 89b652a4 three times, alternating, on the same kind of machine and cluster, with the cheaper `slack=2`. Each run has two windows
of 9 s per case; a window within the limit raises the next rate, and any other lowers it. No run lost over 0.5 cores to the hypervisor, no operation failed and no byte was wrong.

Cells give the offered thousand operations/s and the larger p99 in ms; bold is within the limit.

| Workload, memory | Store | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| `hospital`, 5% | Default | 28: 56; **21.5: 18** | 24.7: 60; **21.5: 18** | **24.7: 22; 28.4: 20** |
| | Oblivious | 20: 239; **15.4: 18** | 17.7: 317; **15.4: 20** | 17.7: 604; **15.4: 19** |
| `hospital`, 10% | Default | **28: 21**; 36.4: 36 | **31.7: 20; 36.5: 23** | 42: 33; 36.5: 31 |
| | Oblivious | 20: 167; **15.4: 18** | 17.7: 46; **15.4: 19** | 17.7: 114; **15.4: 21** |
| `uniform`, 5% | Default | **9: 19**; 11.7: 157 | 10.2: 59; 8.9: 67 | 7.7: 43; 6.7: 76 |
| | Oblivious | 5: 225; 3.8: 49 | 3.3: 78; 2.9: 41 | 2.5: 50; 2.2: 48 |
| `uniform`, 10% | Default | 9: 104; **6.9: 24** | 7.9: 48; **6.9: 21** | 7.9: 93; **6.9: 21** |
| | Oblivious | **5: 22**; 6.5: 174 | 5.7: 26; **5: 17** | 5.8: 158; 5: 175 |

In all three runs, the oblivious store held 15,400/s of `hospital`, and the default at least 21,500/s with 5% memory and 28,000/s with 10%. For `uniform` with 10% they held
5,000/s twice and 6,900/s three times. With 5% neither has a reliable rate: those windows come directly after a load, and lower rates did not help. The order also favors
each case's second window, so these rates are lower bounds.

An earlier series at be48edc2 gave no three valid runs. Three lost 1.1 to 2.7 cores to the hypervisor, and a timeout of 125 s ended all oblivious ones early. Its one quiet oblivious
run held 20,000/s of `hospital` and missed 26,000/s, and held 4,600/s of `uniform` with 5% memory and 7,800/s with 10%.

## Making it cheaper

The built store in virtual time, on one shard of 103,000 records with 4+2 stripes: one window of 60 s after 60 s of warm-up, at 10,000 operations/s of `hospital`
and 4,000 of `uniform`. The command is `tools/simulation/run page-cost --shards 1 --records 103000 --traffic-seconds 60 --oblivious SETTINGS`, with `--rate` and `--memory-fraction`.
Each cell is `hospital` / `uniform`. CPU time is that of the shard and its workers, without network or disk, on a loaded machine, so only large differences count.

| Memory | Store | KB put/op | Labels read/op | CPU µs/op | Stored bytes per live byte |
| --- | --- | --- | --- | --- | --- |
| 5% | Default | 11.7 / 33.6 | 1.5 / 5.2 | 57 / 190 | 23.7 / 22.5 |
| | Oblivious, as built | 19.9 / 68.2 | 9.9 / 38.7 | 109 / 316 | 22.2 / 23.1 |
| | `slack=2` | 18.6 / 63.5 | 9.1 / 35.6 | 110 / 313 | 21.2 / 22.0 |
| | `block_bytes=512` | 17.7 / 57.7 | 16.7 / 63.8 | 155 / 542 | 20.3 / 21.1 |
| | `spare_ratio=3` | 16.7 / 67.3 | 8.4 / 36.9 | 94 / 294 | 31.2 / 31.6 |
| 10% | Default | 10.1 / 32.2 | 1.2 / 5.0 | 61 / 118 | 23.7 / 23.0 |
| | Oblivious, as built | 15.5 / 57.5 | 7.1 / 31.9 | 86 / 364 | 25.7 / 25.6 |
| | `depth=2,fan_out=5,stash_fraction=0.7` | 15.9 / 55.0 | 7.4 / 30.3 | 95 / 340 | 24.0 / 23.9 |

No option closes the gap. Only `slack=2` costs nothing elsewhere, once deferred blocks are durable; it deferred 33 in `uniform`. Smaller blocks take 1.4 to 1.7 times the CPU time.
`spare_ratio=3` takes 1.4 times the space, and its window is no longer than a period of the pad arrays, so its savings of 16% and 1% are uncertain. The shallower tree loses
in cache hits what it saves for `hospital`. As built, these windows give 1.5 to 2.0 times the default's bytes, where the short ones on real nodes gave 1.8 to 2.4.

The model's predictions follow, for each option alone and `hospital`. Space is per share set, before parity.

| Option | Disk KB/op | Random reads/op | Space |
| --- | --- | --- | --- |
| As built | 16.9 | 2.36 | 3.47 |
| Blocks of 512 bytes; of 3,072 | 15.1; 28.8 | 4.26; 1.13 | 3.21; 4.97 |
| Slack of 2 standard deviations for 4, which defers a block in 4,600 steps | 15.7 | 2.36 | 3.30 |
| Half as many rebuilds of pad arrays | 15.9 | 2.36 | 5.00 |
| Leaves without dummy slots | 16.1 | 2.36 | 3.35 |
| 32 trees; 16 | 16.9; 17.7 | 2.36 | 3.38; 3.28 |
| Depth 2 and fan-out 8 | 19.3 | 1.97 | 3.31 |
| A cache of 1.5% for 2.5%, and a larger stash | 18.4 | 2.98 | 3.65 |
| 10% memory, a cache of 3%, depth 2 and fan-out 5 | 13.7 | 1.90 | 3.62 |

The timed runs with 10% memory kept the parameters of 5%. Three savings that the model lacks were built, and not
measured alone: a rebuild reads only unread slots, a round reads a generation from memory until it is stored, and trees use the nodes' short-lived
stream, so that they share no segment with pad arrays.

## Leakage tests

`ObliviousConfirmationTest` runs the suite's `BayesAttacker` in virtual time, on 200,000 records at 30 operations per round, with one seed.
The default [scores 0.082 to 0.099](growing-pool.md) for a chart at that size. The last three rows are `LikelihoodTests`, as the range over the four providers.

| Test | Samples | Chance | Oblivious | Control without dummy reads |
| --- | --- | --- | --- | --- |
| Confirming a fetch, by its posterior | 97,928 | 0.001 | 0.0010 | 0.0017 |
| Confirming a chart, by its posterior | 1,968 | 0.001 | 0.0015 | 0.019 |
| The same, at 1% false positives | 1,968 | 0.01 | 0.015 | 0.118 |
| Naming a chart's previous access | 4,000 | 0.0009 | 0.0014 | 0.0078 |
| Confirming a fetch from a known store | 24,483 | 0.001 | 0.0009-0.0013 | 0.0021-0.0027 |
| Confirming a chart from a known store | 492 | 0.001 | 0.002-0.004, which is 1 or 2 charts | 0.016-0.024 |
| Naming a fetch's label from two known times | 13,363 | 0.165 | 0.158-0.163 | 0.39-0.40 |

The limit, set beforehand, is 4 standard deviations above chance. A random label is right with probability 0.11, but 6 labels hold 4 shares,
so avoiding a path's dummies gains a factor of 1.5 without any knowledge of the record.

**Unchanged, the likelihood test of a fetch failed: 0.0036 to 0.0042** (499495cc). It takes from the ground truth how many of the provider's labels each fetch needs, and scores
a true pair with the query's count but a false pair with the smaller of two counts. For blocks that count varies, and it is secret.
With the previous accesses swapped between fetches, which removes any leak, it still scored 0.0029 to 0.0039. The table's version assumes the mean count for every fetch, and keeps
the fetches of which the provider holds no share. It has the same limit, and detects the control for every provider, by a smaller margin than the 0.007 to 0.009 before.

`ObliviousTraceTest` compares the four providers' pooled traces with those of a scan, over 10,000 rounds of 16 fetches and 5 stores without a cache.
The score is the largest chi-square statistic, as a standard normal score, of ages, intervals, labels and reads per generation. Its limit of 4.5 was set beforehand.

| Workload | Defect | Slots read in rounds | Equal writes | Score |
| --- | --- | --- | --- | --- |
| The same 21 records | None | 959,011 | Yes | 2.0 |
| | A read keeps its position | 468,158 | Yes | 250 |
| | A stash hit reads a random path | 958,979 | Yes | 27 |
| | Sizes follow occupancy | 950,475 | No | 28 |
| | No dummy reads | 13,300 | Yes | 308 |
| Random among 1,000 records | None | 959,015 | Yes | 1.4 |
| | A read keeps its position | 958,653 | Yes | 40 |
| | A stash hit reads a random path | 959,050 | Yes | 38 |
| | Sizes follow occupancy | 958,886 | No | 0.7 |
| | No dummy reads | 404,388 | Yes | 159 |

Outside the arrays, the scan and these two workloads deleted 5,708, 5,740 and 5,708 extents of the log and the backup.

The second workload first scored **155**, with 715,539 reads. The flaw was in the build, and not in the argument. `FetchTable` also looks in the leader's copy for its successor,
which keeps a written-back entry until its log page is released, a whole cycle of evictions later. That was a second cache, outside the memory limit. Only this workload fetches
recently stored records: just 119,291 of its 160,000 fetches missed, at 6 slots each. Since a75a8d59 the copy serves no fetch of this store. The test had assumed equal volumes, and now asserts
the number of misses; its limit, workloads and seeds are unchanged.

## The model's argument

It holds for the arrays: a position is uniform and revealed once, a label is uniform among the unread ones, and writes follow from counts.
Building it showed what the argument leaves out:

| Gap | State |
| --- | --- |
| Rebuilds are not atomic. A round that waited for a rebuild only if it held the real share would show that in its timing. | A round waits for every array that it touches. |
| An eviction between two reads of a round needs that round's results. | Steps follow all reads of a round. |
| Releasing a log page when its block leaves the stash shows the block's tree. | Release waits for a whole cycle of evictions. A deferred block then has no durable copy; none was deferred in any timed window with the default slack. |
| The log and the backup are outside the argument. They show the rates of stores and deletes, and a log extent is deleted earlier if its records were overwritten. | Open. The window needs a fixed length. |
| Volumes depend on the cache. A provider that knows when a record is fetched on a quiet shard sees whether it was cached, and its size above 8 blocks. | Open. Only a constant rate of rounds hides it. |
| A pad keeps its value across generations, so stolen keys link all its copies. Erasure waits for a rebuild, and an idle shard has none. | Open. It needs cover steps. |

## A change of leader in 3 s, on paper

A shard of 4 million records has 8.2 GB of bodies and 10 million blocks. A cold leader reads four shares of a log window of 0.82 GB, which is 3.3 GB.
It also repeats one cycle of evictions: 400,000 steps at about 16 slots each, or 6.7 GB. That takes 10 s at 1 GB/s, so reading faster cannot reach 3 s.

| Step | Cost |
| --- | --- |
| Commit each round's blocks and random choices, so that followers apply the same positions and slot states. | About 16 bytes per step, and 160 MB per replica |
| Stream the stash and the dirty records to the successor, as the [shuffle pool is](failover.md). | At most 410 MB of its memory; about 1 KB per operation |
| Detect the failure, elect and begin the epoch. | Assumed: 2 s |
| Repeat every round and rebuild that the stream has not confirmed, dummies included, under new generation numbers. | 50 ms at 13,000 operations/s is 360 steps, and at most about two rebuilds of 40 MB: 0.2 s at 1 GB/s |

That is about 2.2 s. At 110 MB/s the rebuilds take 1.8 s, so they must run behind requests. Without a warm successor it remains 10 s or more. Unlike the
default's refill, no miss can be served early, since a miss that waited would show that its block was in the stash.

## What it would take to be the default

1. Positions, slot states and chain links in the directory, its checkpoints and its backup, with erasure of old links.
2. The change of leader above, a durable copy of deferred blocks, and a log window of fixed length.
3. Inventory, repair, quorum writes and hedged reads for generations, all treating dummies like real slots.
4. Rebuilds in slices: on a full shard one has about 40,000 slots, which the shard thread now plans in one task.
5. Cover steps for erasure, key rotation, a migration from pages, and checkers in the simulation.
6. Twice the providers' write bandwidth, and a run on separate machines.

## Mistakes

- The first build skipped the sweep's periodic update, which also renews the idle write budget. Stores stopped seconds after the load.
- `MemoryProviders` ignores the owner of a listing, so in virtual time the leader logs the arrays as extents that no gateway wrote. Real nodes do not list them.
- The trace test's controls passed for any difference in either workload, so while the second one differed anyway, only their printed scores showed anything.
- The search for the highest rate was not rehearsed to its end, and its timeout came from an estimate.
