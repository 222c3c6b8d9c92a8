# Runs on one machine

[paged-engine.md](paged-engine.md#performance-on-one-machine) has the machine, the commands and the last figures. This page has all the runs.
Each comparison had its own host. Pairs are fetch / store, and steal is the mean number of cores that the hypervisor withheld.

## Commit 16c06d7

All runs had 310,000 records, a new cluster and this commit's generator. † marks a steal of over one core, which voids a window; the host was busy,
and there was no time to repeat them. No answer of any release was wrong.

### Saturation against release 0.2.0

The variants and [the peer](peer-comparison.md#side-by-side-with-commit-16c06d7) alternated in rotating order, unbound, with `--clients 1024 --no-conditional`. Each cluster ran `uniform`
for 9 + 20 s, before steady state, and then `hospital` for 3 + 15 s. "At once" is `-Dvadelma.commit.interval.millis=0`.
[shared-disk.md](shared-disk.md#a-suspected-regression) has the conclusion.

| | 16c06d7 | 16c06d7, commits at once | 0ff9ab8 |
| --- | --- | --- | --- |
| Loading, records/s (steal not evaluated) | 16,189, 20,100, 17,743 | 18,969, 20,448, 20,453 | 21,980 (discarded: a build overlapped it), 15,869, 16,996 |
| `uniform`, operations/s | 16,659†, 21,093, 28,845 | 17,693, 26,650, 28,802 | 30,659, 23,022, 27,438 |
| Mean device write, ms | 4.9, 2.5, 0.8 | 4.9, 1.1, 1.0 | 0.9, 2.0, 0.7 |
| Steal | 2.8, 0.6, 0.3 | 0.5, 0.6, 0.2 | 0.1, 0.2, 0.7 |
| Nodes' CPU µs; disk KB; network KB | 617–797; 32–34; 53–57 | 608–729; 32–34; 53–56 | 546–629; 32–33; 49–50 |
| `hospital`, operations/s | 50,059†, 53,591†, 62,495 | 64,431, 30,313, 42,084 | 62,934, 65,135, 74,360 |
| Mean device write, ms | 1.1, 1.1, 0.5 | 0.5, 3.6, 2.3 | 1.0, 0.6, 0.4 |
| Steal | 2.2, 1.3, 0.8 | 0.95, 0.9, 0.4 | 0.1, 0.8, 0.2 |
| Nodes' CPU µs; disk KB; network KB | 261–289; 11.9–12.3; 19.9–20.1 | 262–340; 11.8–12.3; 19.3–20.2 | 209–232; 10.9–11.2; 16.4–16.8 |
| Hit rate | 0.73 | 0.73–0.74 | 0.78 |
| Failed operations | 0 | 0, 964, 341 | 0 |

The 964 failures came in a stall of 4 s, in which the device wrote 19 to 33 MB/s at about 115 ms a write. The 341 were not traced.

### The hit rate

`hospital` did lose: 64,400 against 71,400/s in the median second with a fast disk, and about 40 µs more per operation, most of it in the gateways.
Commits ccf1c3ed and c5bd89d3 [gave the shuffle pool 65% of the memory](growing-pool.md#their-fixes) instead of half, to meet a limit on leakage. That leaves
the cache 3.5 of 10 MiB instead of 5. One run with `--cache-mib 12` had a hit rate of 0.756 (void for timing), so memory explains at least half of the loss.
The pool stays, since its limit is a promise. The successor's copy of the pool, up to 1.5 KB per operation, is the guess for the rest of the
network traffic and CPU time; it was not timed by itself.

### Three nodes, the baseline and `import`

`hospital` ran for 10 + 20 s directly after loading, with the options above. Both builds had three nodes per provider. 92aee72 had its default
six shards and `--cache-mib 8`; no other layout was tried for it.

| | 16c06d7 | 92aee72 |
| --- | --- | --- |
| Operations/s | 42,337, 34,150, 35,117† | 24,996, 17,136, 18,520† |
| p99, ms | 76 / 104, 90 / 129, 53 / 74 | 172 / 285, 197 / 292, 129 / 263 |
| Steal | 0.1, 0.2, 7.1 | 0.3, 0.4, 3.0 |
| Nodes' CPU µs | 268, 294, 391 | 438, 590, 543 |
| Disk KB; network KB; stored bytes per live byte | 23–24; 31–32; 38–43 | 26–33; 34–43; 49–53 |
| Loading, records/s | 21,679, 17,910, 15,198 | 11,167, 14,577, 7,305 |

`import` read 310,000 resources of the benchmark's lognormal sizes from one NDJSON file into a new cluster with six nodes per provider. It ran at 21,173, 17,344†
and 19,322† records/s (steal 0.5, 3.7, 1.7). While a new cluster loads, its write rate climbs for the first 8 to 10 s of 15, presumably as the JVMs compile, and ends
at 0.9 to 1.3 GB/s. At 41 KB per record, 50,000/s would need 2 GB/s.

### Faults and overload

Each of three clusters was saturated with `uniform` (22,317, 28,420 and 21,323/s; steal at most 0.4), bound to CPUs, and then ran these `hospital` windows in order.

| Window | Warm-up + window, s | Result | Steal |
| --- | --- | --- | --- |
| 14,000/s | 10 + 10 | p99 15 / 17, 19 / 28, 32 / 44 ms | 1.7†, 0.8, 2.0† |
| The same, with SIGSTOP of 200 ms at each provider node, at exponential intervals with a mean of 20 s | 2 + 30 | 40, 23 and 36 pauses. p99 15 / 14, 15 / 14, 16 / 19; p99.9 27 / 38, 28 / 40, 28 / 40 ms | 0.5, 0.6, 1.9† |
| 14,000/s with `--retry`. A gateway gets SIGKILL at 3 s, is restarted at 11 s, and leads at about 24 s. | 2 + 45 | p99 of all operations by second, after the kill: 918, 106, 29; 1,065, 90, 28; 950, 36, 31. At the return: 247, 29; 352, 46; 311, 33. | 2.0†, 3.8†, 1.7† |
| 1,024 clients | 2 + 10 | Goodput 60,650, 65,464, 28,801/s | 4.5†, 2.9†, 1.2† |
| Twice that window's rate, with `--retry` | 2 + 10 | Offered 118,862, 125,134, 57,370/s; goodput 78,329, 79,414, 55,345/s, of which stores 20,144, 20,559, 12,783 | 0.9, 0.8, 1.4† |

- In the first two returns, the new leader logged its first event 164 and 192 ms after the transfer began. [failover.md](failover.md#where-the-remaining-pause-goes) has the steps.
- The disk stalled during the third saturated window, and 344 operations failed. The rate derived from it was no overload.
- The first two overloads refused 16,778 and 13,657 operations after all retries. The generator's send lag had a p99 of 3.8 and 5.3 s, so the
  gateways saw less than the offered rate. Goodput above that of 1,024 clients shows that those do not quite saturate the cluster.
- Pauses of gateways and late requests were not run.

## Commit 10c3ebe against release 0.1.0

performance.md has the sequence and the open-loop figures of these six runs. 6c01109 ran first in each pair, with `--cache-mib 8`, warm-ups of 10 s and the same
binding to CPUs. Its window was 60 s to save machine time. Its shorter warm-ups make the comparison favour the newer commit at 20,000/s, and
probably 6c01109 in `uniform`, where less had been written before the window. The rate was chosen before the runs, and no other was tried.

The short windows followed the long one in this order, with `--reuse`:

| Window | Warm-up + window, s | Options | Disk KB per operation |
| --- | --- | --- | --- |
| Charts | 2 + 6 | `--http2 --rate 20000 --burst-share 0.05 --cold-bursts --batch` | 17.0–18.3 |
| Low rate | 2 + 4 | `--http2 --rate 1000` | 215–262 |
| `uniform` | 2 + 6 | `--http2 --workload uniform --rate 8000` | 44–55 |
| Plain client | 3 + 6 | `--no-routing --burst-share 0.25 --growth-share 0.05 --rate 20000` | 16.4–19.6 |
| Saturation | 2 + 6 | `--http2 --clients 1024` | 11.4–11.6; 6c01109 15.5–19.2 |

- Saturated, `hospital` ran at 71,600, 74,100 and 74,600/s, with a p99 of 22–25 / 29–32 ms and 253–260 µs; 6c01109 at 69,800, 25,200 and 28,400.
  `uniform` ran for 5 s at 12,900, 12,500 and 12,600, against 22,700, 18,000 and 8,100. Loading ran at 21,400, 20,000 and 19,400 records/s.
- The guess that 20,000/s would hold three times was wrong. The run that failed had no steal. Its device latency was not recorded, so the
  disk's [slow state](shared-disk.md) is only the likely cause. The chart p99 of 740 ms was not traced.
- The hit rate is 0.73, against 0.78 in release 0.2.0, and saturation moves 19.5 KB per operation over the network, against 16.6. The larger
  shuffle pool, which takes memory from the cache, was the suspect; see [above](#the-hit-rate).

## Release 0.2.0

### Method

The figures are of commit a82e109 with default settings: three gateways, three shards, and six nodes per provider with 4+2 stripes.
All 27 nodes and the load generator share one otherwise idle virtual machine with 32 vCPUs (AMD EPYC) and one virtual disk.
Its host has other tenants.

The benchmark's rules are default settings, at least 300,000 records in steady state, caches and pools within 5% of the record
bytes, and three open-loop runs of 120 s. A run is void if the hypervisor withheld over one core on average.
This sequence ran three times, each on a new cluster. No run was void, and none had an error or a wrong answer.

```sh
./vadelma cluster start --dir DIR --cache-mib 10
BENCH='./vadelma bench --cluster DIR/cluster.json --records 310000 --http2'
$BENCH --clients 1024 --warmup 20 --duration 10
$BENCH --reuse --workload uniform --clients 1024 --warmup 6 --duration 10
$BENCH --reuse --rate 24000 --warmup 20 --duration 120
$BENCH --reuse --rate 50000 --warmup 9 --duration 10
```

### Results

Only the first column follows the benchmark's rules; **the others are short windows**. Cells give each run, or the range of the three.
Disk writes are the whole device's and stored bytes are all nodes' files, so both include the gateways.

| | `hospital`, 24,000/s | `hospital`, 50,000/s | `hospital`, saturated | `uniform`, saturated |
| --- | --- | --- | --- | --- |
| Window | 120 s | 10 s | 10 s | 10 s |
| Steady state | yes | yes | no | first run only |
| Thousand operations/s | 23.9–24.0 | 49.6–49.9 | 71.1, 46.3, 47.3 | 25.5, 28.9, 26.2 |
| Fetch p99, ms | 17.9, 21.1, 19.6 | 20.2, 19.5, 17.9 | 26, 60, 50 | 127, 63, 122 |
| Store p99, ms | 25.6, 30.9, 29.9 | 28.2, 27.5, 25.5 | 35, 84, 69 | 163, 79, 151 |
| Fetch p50, ms | 6.2–7.3 | 8.0–8.7 | 12–16 | 28–30 |
| Store p50, ms | 8.7–10.6 | 10.8–11.7 | 17–24 | 37–41 |
| Nodes' CPU time per operation, µs | 435–501 | 289–300 | 257–316 | 652–670 |
| Disk writes per operation, KB | 13.7–14.0 | 11.4–11.6 | 11.0–11.2 | 31.5–31.9 |
| Network traffic per operation, KB | 18.4–18.6 | 16.7–17.0 | 16.5–16.7 | 47.9–49.0 |
| Stored bytes per live byte | 27.7–28.6 | 28.6–29.3 | still growing | 26.7–27.4 |
| Hit rate | 0.78 | 0.77–0.78 | 0.77 | 0.04 |

Loading the records into a cluster that has just started runs at 18,100 to 20,200 records/s.

These figures are from another such machine, and are **all short windows**. Each `hospital` row has three runs, none of them void.

| Figure | Result | Method |
| --- | --- | --- |
| `hospital` at 15,000/s | p99 15 ms for fetches and 17–18 ms for stores; 18.7–19.0 KB of disk writes per operation | 10 s, steady state |
| `hospital` at 1,000/s | The nodes take 2.1–2.5 cores per shard, and write 199–206 KB per operation | 7 s, steady state |
| A chart of 32 records | p50 14–20 ms; p99 57, 39 and 73 ms | `hospital` with `--rate 25000 --burst-share 0.1 --batch`; 8 s, steady state, 10 s after saturation |
| `hospital` saturated, with `--nodes-per-provider 3` | 26,400, 22,000 and 27,600 operations/s, at 22.7–23.8 KB each | 10 s, before steady state |
| Store of 16 MiB | 1.7, 1.1 and 0.9 s; disk writes of 17–20 times its bytes | `curl`, three records on one new, idle cluster with the default cache; writes until 2 s after the reply |
| Fetch of that record | 1.5, 1.1 and 1.1 s; disk writes of 20–34 times its bytes | The same, 2 s after the store. Its writes may include the store's last flushes. |

The journal has [every run](one-machine-runs.md), with release 0.1.0 side by side, and that release's
[comparison](peer-comparison.md) with the same split over four PostgreSQL groups.

### What limits the rate

These limits are calculated from the costs in the fastest saturated run of each workload.

| Resource | Capacity | `hospital` operations/s | `uniform` operations/s |
| --- | --- | --- | --- |
| Disk, in slow periods | 390 MB/s | 35,000 | 12,000 |
| Disk, at its fastest | 1,200 MB/s | 108,000 | 38,000 |
| Shard threads, at 35 and 97 µs per operation | 3 cores, one per leader | 85,000 | 31,000 |
| CPU with the generator, at 293 and 720 µs | 32 vCPUs | 109,000 | 44,000 |

The disk's capacities are the lowest and highest write rates of the saturated runs on that machine, those of release 0.1.0 included.

- **The shard threads are the nearest limit while the disk is fast.** The fastest runs reach 84% and 93% of it.
  At 71,100/s the busiest threads take these cores: the providers' network threads 3.9 and data writers 1.4, and the gateways'
  shard threads 2.5, storage connections 2.4, HTTP 2.3 and flushes 1.2.
- **The two slower `hospital` runs waited for commits.** Their shard threads took under 2 cores, while 27 to 30% of the fetches took
  over 20 ms, with 27 to 30 ms in the `commit` stage. This matches the disk's slow periods; the device's latency was not recorded.

A store's p99 is about the same at 24,000 and 50,000/s. A store waits for a log batch to leave, and then for
two syncs in series. These are the mean milliseconds in each [stage](../docs/reference/monitoring.md) at 24,000/s:

| | `thread` | `round` | `providers` | `commit` |
| --- | --- | --- | --- | --- |
| Fetches within 20 ms | 0.1 or less | 0.7 | 0.6 | 4.0–4.9 |
| Stores within 20 ms | 0.1 or less | 3.1–3.3 | 1.8–2.3 | 2.6–3.6 |
| The other 1.3 to 2.5% of the stores | 0.1 | 4.6–5.1 | 11.8–16.0 | 9.9–12.5 |

## The log against release 0.1.0

Three alternating runs of 6c01109 (three nodes per provider, `--cache-mib 8`) and a82e109 (six, `--cache-mib 10`), with 310,000 records.
Cells list the runs in order. Steal was at most 0.4, so none is void. None had an error. 0.1.0 did not run at 50,000/s.

| Run | Build | Operations/s | p50 ms | p99 ms | Gateway + provider CPU µs | Disk KB | Network KB | Stored |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Load | 0.1.0 | 21,455, 19,969, 20,670 | | | | | | |
| | a82e109 | 20,153, 18,107, 18,057 | | | | | | |
| `hospital`, 1,024 clients, 10 s | 0.1.0 | 52,637, 25,042, 25,307 | 14 / 23, 30 / 60, 29 / 59 | 46 / 91, 82 / 233, 64 / 129 | 138+131, 144+85, 141+82 | 14.4, 16.1, 15.5 | 19.9, 21.9, 21.7 | 43.2, 46.3, 45.9 |
| | a82e109 | 71,066, 46,267, 47,333 | 12 / 17, 16 / 22, 16 / 24 | 26 / 35, 60 / 84, 50 / 69 | 151+106, 183+133, 171+122 | 11.1, 11.2, 11.0 | 16.6, 16.7, 16.5 | 24.6, 22.6, 22.9 |
| `uniform`, 1,024 clients, 10 s | 0.1.0 | 8,634, 20,995, 22,587 | 79 / 220, 30 / 53, 29 / 50 | 179 / 341, 155 / 310, 129 / 284 | 390+382, 329+234, 309+212 | 53.9, 53.6, 53.1 | 72.9, 73.1, 72.3 | 52.8, 55.9, 60.3 |
| | a82e109 | 25,510, 28,855, 26,179 | 28 / 37, 30 / 41, 30 / 41 | 127 / 163, 63 / 79, 122 / 151 | 366+286, 378+292, 368+287 | 31.9, 31.5, 31.6 | 49.0, 47.9, 48.3 | 27.3, 26.7, 27.4 |
| `hospital`, 24,000/s, 120 s | 0.1.0 | 23,990, 23,956, 23,984 | 8.1 / 10.0, 8.6 / 10.8, 8.3 / 10.2 | 37.9 / 71.6, 82.7 / 148.9, 31.7 / 52.0 | 224+141, 230+142, 225+138 | 17.9, 18.0, 17.8 | 23.5, 23.5, 23.3 | 64.9, 63.5, 63.3 |
| | a82e109 | 23,932, 23,996, 23,995 | 6.3 / 8.9, 7.3 / 10.6, 6.2 / 8.7 | 17.9 / 25.6, 21.1 / 30.9, 19.6 / 29.9 | 288+161, 323+178, 283+152 | 13.9, 13.7, 14.0 | 18.6, 18.4, 18.5 | 28.5, 27.7, 28.6 |
| `hospital`, 50,000/s, 10 s | a82e109 | 49,889, 49,603, 49,791 | 8.4 / 11.2, 8.7 / 11.7, 8.0 / 10.8 | 20.2 / 28.2, 19.5 / 27.5, 17.9 / 25.5 | 191+109, 192+105, 184+105 | 11.6, 11.4, 11.5 | 17.0, 16.7, 16.8 | 29.0, 28.6, 29.3 |

The open-loop runs and the first `uniform` run of a82e109 were in steady state.

- The median `hospital` saturation is 1.87 times that of 0.1.0, but lies inside its range, so these runs alone do not establish the gain.
  That of `uniform` is 1.25 times, and above the range.
- **The log costs more CPU time:** 23% at 24,000/s, by the medians, with 27 processes against 15. Loading is 12% slower.
- The guess that 24,000/s would hold 25 ms was wrong. The store p99 is no lower there than in the short windows at 50,000/s.
- The providers held 3.54 to 3.60 slots' bytes per live byte in the open-loop runs. With four shares and 4+2 stripes that is 21.2 to 21.6
  of the 28 to 29 stored bytes. The rest was not attributed.

## Low rates, charts, three nodes and large records

a82e109 with 310,000 records and `--cache-mib 10`. Clusters with three and six nodes per provider alternated. Each with six ran the
first four rows in order; the first serves to reach steady state. Steal was at most 0.2, and no run had an error.

| Run | Warm-up + window, s | Steady | Operations/s | p99 ms | Gateway + provider CPU µs | Disk KB | Stored |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uniform`, 1,024 clients | 20 + 2 | no | 22,116, 14,764, 21,773 | 104 / 192, 111 / 132, 66 / 109 | 408+306, 434+319, 393+320 | 33.1, 33.6, 34.0 | 24.0, 24.6, 24.1 |
| `hospital`, 25,000/s with charts | 10 + 8 | yes | 24,936, 24,918, 24,157 | 50 / 65, 22 / 22, 65 / 81; charts 57, 39, 73 | 307+169, 301+166, 290+165 | 12.8, 13.5, 12.0 | 26.2, 27.1, 26.2 |
| `hospital`, 15,000/s | 8 + 10 | yes | 15,013, 14,531, 14,917 | 15.3 / 17.1, 14.9 / 16.8, 15.2 / 18.0 | 433+242, 409+224, 441+253 | 18.7, 19.0, 18.9 | 26.5, 27.3, 27.2 |
| `hospital`, 1,000/s | 3 + 7 | yes | 996, 990, 1,026 | 15.0 / 14.5, 16.8 / 16.2, 15.3 / 18.1 | 3,676+2,723, 3,715+2,631, 4,104+3,154 | 202, 199, 206 | 26.7, 27.5, 27.7 |
| `hospital`, 1,024 clients, three nodes | 18 + 10 | no | 26,397, 21,955, 27,561 | 80 / 108, 96 / 128, 84 / 108 | 201+158, 187+152, 175+117 | 23.8, 22.7, 23.4 | 33.7, 36.5, 33.7 |

At 1,000/s the cluster writes 200 MB/s. It sends about 400 log batches a second, each at the floor of 8 pages.

Three records of 16 MiB on one idle default cluster of each build. Writes are the device's until 2 s after the reply, as multiples of the record.
Each fetch follows its store by 2 s, so part of the record may still be in memory.

| Build | Store, s | Writes | Fetch, s | Writes |
| --- | --- | --- | --- | --- |
| 0.1.0 | 5.34, 3.43, 4.02 | 118, 117, 116 | 0.83, 1.02, 0.65 | 22, 41, 22 |
| a82e109 | 1.73, 1.13, 0.88 | 17, 17, 20 | 1.48, 1.13, 1.10 | 21, 20, 34 |

## Share MACs on the connection's thread

Three alternating runs of d2f8eb7 and 3c4519a, which has the change f6ce07a. Both have six nodes per provider and page groups.
Steal was at most 0.6. Only the `uniform` runs were in steady state.

| Run | Build | Operations/s | p99 ms | Gateway + provider CPU µs | Disk KB |
| --- | --- | --- | --- | --- | --- |
| `hospital`, 1,024 clients, 10 s | d2f8eb7 | 41,102, 56,305, 56,602 | 52 / 72, 39 / 54, 38 / 53 | 185+154, 174+124, 169+122 | 12.5, 11.9, 11.7 |
| | 3c4519a | 54,020, 47,821, 46,131 | 43 / 58, 52 / 69, 49 / 70 | 188+138, 174+120, 194+140 | 11.6, 11.9, 12.3 |
| `hospital`, 33,000/s, 8 s | 3c4519a | 32,897, 32,814, 32,730 | 71 / 96, 30 / 41, 21 / 29 | 262+170, 262+152, 280+164 | 12.2, 12.8, 13.0 |
| `uniform`, 8,000/s, 7 s | 3c4519a | 7,994, 7,873, 8,023 | 19.7 / 20.4, 19.4 / 18.4, 20.1 / 23.0 | 866+657, 794+546, 888+619 | 48.9, 48.1, 47.4 |

**The change shows no gain.** Its median rate is 15% lower, inside the earlier range. The shard threads took 46, 40 and 48 µs per operation
against 51, 48 and 44, and the storage connections' threads 44, 40 and 48 against 41, 37 and 35.

## Up to release 0.1.0

The tuning runs, and the sustained runs of `bd5fb10`, are in [throughput.md](throughput.md). Every section below but the first is from
build C, which is `bd5fb10` or earlier. It has no decoy reads, and its generator let the dataset shrink by up to 12%, so its figures are optimistic.

### Sustained load

Every run, in order, with one host for each commit. The first row is `dd85322` with the change of `b2f6397` and timing
probes, and predates the shares' MACs.
The cluster stores 64 to 69 bytes per live byte. The hit rate is 0.80 for `hospital` and 0.05 for `uniform`.
Steal is the mean number of cores that the hypervisor withheld. Each run follows a restart and 30 s of warm-up,
except that those at 26,000/s follow one at 21,000/s.

| Commit | Workload, operations/s | Seconds | Fetch p99 ms | Store p99 ms | Steal | Node CPU µs/op | Disk KB/op | Network KB/op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `dd85322`+ | `hospital`, 21,000 | 60 | **12.9, 12.6, 15.8** | **16.5, 16.0, 21** | 0, 0, 0 | 397–410 | 19.0–19.3 | 24.1–24.3 |
| `d5232c4` | `hospital`, 21,000 | 120 | 87, 49, 54 | 151, 72, 93 | 1.4, 8.9, 1.7 | 416–450 | 16.5–18.8 | 22.0–23.7 |
| `d5232c4` | `hospital`, 26,000 | 120 | 119, 127, 103 | 182, 269, 173 | 1.6, 4.2, 0.6 | 325–363 | 16.8–17.2 | 22.5–23.0 |
| `d5232c4` | `uniform`, 6,000 | 120 | failed, 35, 79 | failed, 65, 138 | 1.7, 0, 5.6 | 1,238–1,395 | 66–72 | 79–85 |
| `351aaf0` | `hospital`, 21,000 | 120 | 24, 277, 419 | 43, 822, failed | 0, 6.0, 9.0 | 421–649 | 15.3–18.7 | 21.3–24.6 |
| `351aaf0` | `uniform`, 5,000 | 120 | 150, 414, 70 | 285, 656, 106 | 6.9, 7.2, 3.7 | 2,516–2,660 | 61–62 | 76–78 |

"Failed" means that over 1% of the requests did.

Steal does not explain the two misses without any. The disk's [slow periods](#roofline) may; they were not traced.
With 120,000 records on tmpfs, an earlier, instrumented build had a p99 of 13 / 15 ms at 21,000 operations/s, and
of 20 / 25 ms at 83,837. Those were single runs of 15 to 20 s with `--no-conditional`; the second was before steady state.

With 1,024 clients and before steady state, five `hospital` runs of 50 to 90 s on four hosts reached 36,732 and 45,322
operations/s (`dd85322` with timing probes), 33,762 with a steal of 5.7 and 49,893 (`d5232c4`), and 40,867 (`351aaf0`),
at 15 KB each. `uniform` reached 11,742 for 35 s at 56 KB each, with a steal of 6.2.

A run with a steal of over one core is void by the benchmark's rules, which leaves three of the 15 runs of 120 s.

### Latency by rate

One run of 10 s at each rate of `hospital`, so the disk's cache absorbs the bursts. Only a plot of these runs was kept;
the latencies are read from its coordinates.

| Offered/s | Fetch p50 / p99 ms | Store p50 / p99 ms | Refused |
| --- | --- | --- | --- |
| 10,000 | 7.3 / 13 | 8.9 / 20 | |
| 30,000 | 8.1 / 13 | 10 / 16 | |
| 40,000 | 14 / 160 | 24 / 1,100 | 641 |
| 50,000 | 9.5 / 33 | 14 / 61 | |
| 60,000 | 69 / 1,150 | 790 / refused | 54,429 |

### Roofline

Each page is written 12 times. An operation of `hospital` writes 0.24 pages, and one of `uniform` 0.91.

| Resource | `hospital` needs | Measured limit | Operations/s at the limit |
| --- | --- | --- | --- |
| Disk writes, on average | 14.4 KB | 889 MB/s | 62,000 |
| Disk writes, in slow periods of up to 30 s | 16.7 KB | 425 to 570 MB/s | 25,000 to 34,000 |
| Syncs | about 8,000 a second at any rate (calculated) | 12,000 a second of 152 KiB, while the disk is fast | |
| Disk reads | none: the page cache holds the store | | |
| Loopback | 20 KB | not reached at 1.4 GB/s | over 70,000 |
| CPU, generator included | 244 µs | 32 vCPUs | 131,000 |

Page and pad ciphers take under 2% of a gateway's CPU time, TLS about 7%, and system calls about a third
of all nodes'. The disk rates are from `fio`: 12 writers overwrite 25 GB for 40 to 45 s and sync each
152 KiB. The host absorbs about 12 GB at 1.7 GB/s before it slows down.

At saturation, with 1,024 clients and `fio` run just before:

| Machine | `fio` MB/s | Workload | Seconds | Operations/s | Disk KB/op | Of the roofline | Node CPU µs/op |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first | 889 | `hospital` | 60 | 48,719 | 14.4 | 79% | 205 |
| first | 889 | `uniform` | 35 | 14,436 | 54.4 | 88% | 628 |
| second | 1,271 | `hospital` | 120 | 55,202 | 14.6 | 64% | 232 |
| second | 1,271 | `uniform` | 60 | 20,761 | 53.2 | 87% | 523 |

The device wrote 1.10 bytes per share byte for `hospital` and 1.06 for `uniform`. That includes the
gateways' logs and the file system's metadata.

### Slow providers

Either each provider node is frozen for 200 ms, 1% of the time (60 s), or 1% of the requests to providers
are 200 ms late (50 s). Cells are fetch / store.

| Fault | Workload | Operations/s | p99.9 ms | Over 100 ms |
| --- | --- | --- | --- | --- |
| Pauses | `hospital` | 18,158 | 20 / 32 | 0.001% / 0.023% |
| Pauses | `uniform` | 3,486 | 29 / 50 | 0.003% / 0.062% |
| Delays | `hospital` | 18,162 | 59 / 92 | 0.004% / 0.057% |
| Delays | `uniform` | 3,499 | 37 / 61 | 0.007% / 0.042% |

### Interfaces

| Measure | Result |
| --- | --- |
| 1,024 clients for 20 s: the reference for the next three rows | 61,307/s |
| Over 10,000 connections | 63,107/s |
| One record takes 20% of the traffic | 69,604/s |
| HTTP/1.1 | 53,612/s |
| 10,000 connections reconnect at once (45,000/s, 30,000 records) | No error. The p99 is as before after 5 s with HTTP/2; with HTTP/1.1 it is then 28 to 46 ms, against 21 to 30. |
| One client on an idle cluster, HTTP/1.1 | p50 2.6 ms for a fetch and 4.5 ms for a store |
| `import` of 300,000 records | 32,023/s, against 23,572/s for `load` just after |
| `vadelma put` or `get`, whole command | 1.0 s; 3 to 4 s the first time after a build |
| Start of a local cluster, and restart with 300,000 records | 10 to 13 s, and 9 s |
| One node killed in each provider (25,000/s, 100,000 records, before commit 0150e2a) | no error; longest gap between answers 40 ms |
| One provider on PostgreSQL 15 (10,000/s, a small store, before commit 0150e2a) | no error; fetch p50 / p99 7.3 / 15 ms, store 10.8 / 81 ms |

One `curl` request on an idle cluster, TLS handshake included. Cells are the median of three in ms, for
HTTP/1.1 / HTTP/2.

| Size | 0 | 2 KiB | 64 KiB | 1 MiB | 16 MiB |
| --- | --- | --- | --- | --- | --- |
| Store | 20 / 20 | 16 / 20 | 145 / 103 | 478 / 430 | 3,755 / 3,476 |
| Fetch | 14 / 16 | 12 / 16 | 13 / 15 (cached) | 522 / 400 | 2,168 / 2,737 |

### Against the baseline

Three alternating runs each, with 1,024 clients for 40 s on 120,000 records and `--cache-mib 3`:

| `hospital` | Operations/s | Node CPU µs/op | Disk KB/op |
| --- | --- | --- | --- |
| `baseline` (92aee72) | 29,790, 45,519, 41,919 | 534, 347, 352 | 25.0, 18.6, 19.2 |
| Build C | 62,143, 66,809, 69,300 | 191, 166, 167 | 13.6, 13.5, 13.5 |

The ratio of the median rates is 1.59.

## Three void runs at 15,000/s

One cluster of 0e44de19 ran three times for 120 s in steady state, by the method of performance.md. The fetch / store p99 was 26 / 37, 15 / 18 and 62 / 81 ms,
without errors. The hypervisor withheld 5.3, 1.1 and 3.2 cores, so all three are void.
