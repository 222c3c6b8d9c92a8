# Fewer pages per operation

## Problem

The disk binds throughput, and `hospital` wrote 16.8 KB per operation. The goal was 11 to 12 KB with
default settings. **The result is 14.1 KB, a miss.** No option below reaches 12 KB at space factor 3.

Figures are counts from `simulation/run page-cost`, one run each. KB is pages x page size x 12, with the
directory backup. Its defaults are 300,000 records, 3 shards, 51,000 operations/s and 5% memory:

| Pages per operation | Before | After |
| --- | --- | --- |
| Stores | 0.104 | 0.088 |
| Records that a fetch missed | 0.068 | 0.066 |
| Other live entries in the pages of misses | 0.066 | 0.054 |
| The sweep | 0.039 | 0.031 |
| Cover reads and page groups | 0.007 | 0.005 |
| Unused space in pages | 0.005 | 0.004 |
| Directory backup | 0.014 | 0.007 |
| **All** | **0.304 (16.8 KB)** | **0.254 (14.1 KB)** |

"Before" counted an entry that died in the relocation pool as a miss, which moves about 0.002 from the
first row to the second. "After" includes the larger pad pool and the early reads of dead pages.

A real local cluster had written 16.6 to 16.8 KB at this size. Afterwards one with 60,000 records at
30,000/s, a relocation floor of 200 and 2 MiB caches counted 0.236 pages (13.1 KB) in steady state, where
`page-cost` gives 0.255. Its caches were a quarter larger, and its longer latencies absorb more stores.

## Each change by itself

One shard with `--records 100000 --shards 1 --rate 17000 --max-record-bytes 65536`. The rare records of
up to 1 MiB are cut because they moved single runs by 2%. A counted pass holds few checkpoints, so the
backup varies by about 0.002 pages. The switches for these runs were temporary.

| Change | Pages | KB | Gain |
| --- | --- | --- | --- |
| none | 0.290 | 16.05 | |
| No page for a superseded store | 0.276 | 15.27 | 4.9% |
| No page for a store that is expected to fail | 0.288 | 15.92 | 0.8% |
| Each store begins a page, and relocated entries fill it | 0.279 | 15.43 | 3.9% |
| 32 pages of ready entries for best fit, not 16 | 0.291 | 16.07 | none; about 1% with the row above |
| Varints and differences in log entries | 0.284 | 15.72 | 2.1% |
| **All five, the default** | **0.251** | **13.90** | **13.4%** |

| Other traffic, one shard | KB before | KB after | With 3,072-byte pages* |
| --- | --- | --- | --- |
| `uniform`, 6,000/s | 54.2 | 52.5 | -15% |
| 200-byte records | 10.5 | 9.6 | -27% |
| 2,048-byte records | 16.7 | 14.0 | +10% |
| 16 KiB records, 20,000 at 2,000/s | 100.9 | 96.9 | +212% |
| The sizes of 5,616 Synthea FHIR resources | 14.1 | 12.5 | -13% |
| One record takes 20% of requests | 14.5 | 11.7 | |

\* Against 4,608 bytes, both counted before the change to log entries.

**Unwritten stores.** The leader only predicts; the directory decides. The hazard is a superseding store
that does not take effect: its page is rejected, or its idempotency key was already used, perhaps by the
very store that it supersedes. The directory checks that before it applies the unwritten one. A failing
store could have been answered after the barrier, like a fetch, but with a key that takes a second
commit. It is proposed with a waiting store instead, and is written if none waits, so a quiet shard's
traffic is unchanged.

**Packing.** In steady state every written page is read once, by a miss or by the sweep. The misses are
given, so the aim is that few pages reach the sweep, which needs about the same number of uncached
records in each page. That is the opposite of separating entries by lifetime. The first version could
leave a large ready entry in the pool for ever, pinning its extent, because no page began empty; such an
entry now gets a page after 512 others.

| Leakage test, full size | Before | After | Limit |
| --- | --- | --- | --- |
| Label to the hottest record, hot | 0.160 to 0.220 | 0.034 | 0.22 |
| Two versions of one record, hot | 0.026 to 0.044 | 0.000 | 0.05 |
| The most popular 1%, busy (chance 0.215, then 0.293) | 0.218 | 0.254 | 0.35 |
| Two known times, busy | 0.316 | 0.307 | 0.33 |
| Retired labels, busy | 0.114 | 0.101 | 0.12 |
| Two fragments, busy | 0.018 | 0.026 | 0.05 |

Fewer pages now die whole, which weakens the control of the write-order sweep: its test of popular
records fell from 0.42 to between 0.25 and 0.32 in four runs, around its limit of 0.30. The test of
overwritten pages still separates the two: 0.24 with the mechanism, 0.56 to 0.70 without. The control now
uses that test.

## Rejected

Each is one change from the new default of 13.90 KB.

| Option | KB | Why not |
| --- | --- | --- |
| Hot and cold sweep generations, with 6%, 12% or 20% of the space for the hot one (commit dd3b1a8) | 15.33, 15.45, 15.67 | Worse, and it leaks; see below |
| 3,072-byte pages | 13.13 | Two fragments are paired at 0.058, over the limit of 0.05. Records of 12 to 18 KB need page groups. |
| 2,304-byte pages | 13.28 | Page groups take the further gain |
| 1,536-byte pages without page groups | 12.36 | It shows the bound of this direction |
| A cache that prefers small records (commit 76a1029) | 13.60 | An upper bound, with exact frequencies outside the memory budget. `uniform` gains 9%. |
| Relocating a cached entry only when it is evicted or fenced (commit 381935c) | 13.80 | A new leader would read 134,000 pages again, not 1,500 |
| Relocation floor 100 or 2,000, against the cache | 13.87, 14.05 | The working set already fits: the hit rate is 0.805 |
| Best fit only, beside stores of uncached records | 13.82 | 0.6% for a cache lookup per store |
| Not reading dead pages | 13.90 | It saves 13% of the reads and no write, and leaks |
| Round delay 12 ms | 13.53 | Latency |
| Counting only unread pages against the space factor | 12.03 | It stores 8.9 times the live bytes, not 3.9 |
| Space factor 4, 5 or 8 | 12.95, 12.34, 11.95 | They store 5.1, 6.4 and 10.1 times the live bytes. An operator with spare disk can set this. |

**Generations** halve the sweep's writes, from 0.032 to 0.018 pages. But every entry beside a missed
record is then live, which raises that row from 0.050 to 0.081, and hot pages have no relocated entries to
fill them. In the small leakage runs, a provider finds pages of overwritten records at 0.78 instead of 0.24
(Zipfian) and 0.81 instead of 0.27 (hot). The test of popular records fell, from 0.13 to 0.03, but it does
not look at the extent, which tells a provider the generation of every item.

Not built: sweeping in the order of each page's oldest share, estimated at 1% for equal disk space; and
absorbing a store into one that is already in flight, which would propose it before every provider has
answered a request sent after it arrived.

## The bound

Each miss retires a page, and `hospital` reads 0.16 pages per operation for misses. At 4,608 bytes that is
8.9 KB whatever the packing and the space. Smaller pages lower it, but need a cheaper way to hide
fragments than page groups.
