# The oblivious engine against release 0.4.0, in steady state

**Problem.** The engine must saturate `hospital` with full pads at 0.9 times the rate of 0.4.0 (541274e7). Its fetch and store p99 at 15,000 operations/s must be no worse.
[The last comparison](one-machine-gate.md) gave 0.83, and twice the store p99.

**Result: the second comparison missed the limits; [later code](segment-reuse.md) met them.** A first comparison met both limits with no margin, at a ratio of 0.900. A second one, of later code, gave 0.865 and a worse p99 for fetches and stores.
The medians of all six pairs give 0.876, and a store p99 of 18.0 ms against 17.2. The gain from 0.83 comes from [fewer slots](engine-costs.md), a `dummy_ratio` of 2.5, and a measurement that waits for the end of the load's short pad cycles. No change to the nodes' write path helped.

## Method

One virtual machine with 32 vCPUs (AMD EPYC) and one disk ran three shards, six nodes per provider and the generator. Each run is a new cluster with 310,000 records, and the releases alternated.
The windows were fixed before the runs, and are the same for both releases. Times are ms, and cells give each run or the range of three.

```sh
tools/bench/measure-windows --time-table --start-options '--cache-mib 10 --set engine=oblivious' \
  hospital:c1024:100:60 hospital:25000:10:30 hospital:15000:40:50
```

**The warm-up matters.** A pad cycle's length is fixed a cycle ahead, so the two cycles after a load follow from a smaller shard. With a ratio of 2.5, pads took 7.0 KB per operation 30 s after the load,
5.4 to 5.7 after 50 s of saturation, and 4.6 to 4.7 after 100 s. Directly after a bulk load the engine is therefore slower than these tables show: store p99s of 71 and 104 ms were measured there.
The windows are shorter than the benchmark's 120 s.

## Comparison of 613762d0, with `dummy_ratio` 2.5

No run was void, and no answer was wrong.

| | 0.4.0 | Oblivious | Medians |
| --- | --- | --- | --- |
| Saturated, operations/s | 44,637; 44,204; 45,429 | 38,660; 40,181; 41,975 | **0.900** |
| Its fetch p99 | 58; 60; 60 | 167; 182; 172 | 60 and 172 |
| Its store p99 | 82; 81; 83 | 114; 103; 104 | 82 and 104 |
| Fetch p99 at 25,000/s | 38; 54; 17 | 31; 35; 31 | 38 and 31 |
| Store p99 there | 51; 77; 23 | 60; 87; 65 | 51 and 65 |
| Fetch p99 at 15,000/s | 15.2; 16.1; 16.3 | 15.1; 14.5; 15.1 | **16.1 and 15.1** |
| Store p99 there | 15.2; 18.3; 19.2 | 17.5; 18.3; 17.8 | **18.3 and 17.8** |
| Stored bytes per live byte | 28–29 | 35–36 | |
| Loading, records/s | 18,400–18,600 | 8,700–10,500 | |

The engine's first saturated window had 367 errors, or 0.016% where the benchmark allows 0.01%. Their cause was not recorded; writes took 8.6 ms in one period of that window.
Two of its loads had 253 and 46 failed attempts. Its saturated windows failed the generator's test for steady state, which all other windows passed.

## Comparison of 1c148328

This commit has that ratio as its default, and writes back fewer blocks. It ran on another machine. No run was void, and no answer was wrong.

| | 0.4.0 | Oblivious | Medians |
| --- | --- | --- | --- |
| Saturated, operations/s | 46,017; 45,828; 47,119 | 38,144; 39,786; 41,761 | **0.865** |
| Its disk KB per operation | 15.1–15.4 | 19.9–20.0 | |
| Its fetch p99 | 61; 56; 61 | 189; 184; 161 | 61 and 184 |
| Its store p99 | 85; 77; 85 | 127; 114; 99 | 85 and 114 |
| Fetch p99 at 25,000/s | 118; 27; 79 | 44; 24; 29 | 79 and 29 |
| Store p99 there | 172; 40; 115 | 95; 42; 66 | 115 and 66 |
| Fetch p99 at 15,000/s | 15.3; 16.7; 15.2 | 16.8; 14.4; 18.5 | **15.3 and 16.8** |
| Store p99 there | 15.7; 20.2; 16.0 | 30.5; 16.5; 63.5 | **16.0 and 30.5** |

The engine's second saturated window had 954 errors, or 0.04%. Again one period had slow writes, of 9.4 ms, and the cause was not recorded. Its first load had 294 failed attempts. 0.4.0 had no error in either comparison.
The engine's saturated windows again failed the test for steady state. Its rates lie within the first comparison's scatter, so these runs show neither a gain nor a loss from the later commits.

## Where the time goes

These figures are from the first comparison.
The limit is the disk. It takes 600 to 750 MB/s from the engine for about 20 s, and then 1,050 to 1,190 for about 12 s. The mean of about 820 MB/s allows 290,000 operations/s with the least bytes, 2.8 KB.
One machine has no last machine to finish, so the requests over 20 ms stand for the tail.

| | 0.4.0, saturated | Oblivious, saturated | 0.4.0, 15,000/s | Oblivious, 15,000/s |
| --- | --- | --- | --- | --- |
| Median fetch; store | 15; 21–22 | 6–8; 34–45 | 5.7–6.3; 8.6–9.4 | 3.7–3.9; 9.6–10.1 |
| CPU µs per operation | 317–330 | 379–409 | 705–773 | 703–773 |
| Disk; network, KB per operation | 15.4–15.5; 23–24 | 20.1–20.4; 32–33 | 26.1–26.3; 33–34 | 22.9–23.4; 33 |
| Machine, %: computing; kernel and network interrupts | 36–39; 15 | 38–42; 17–18 | 23–26; 15–17 | 23–26; 15–17 |
| Waiting for the disk; idle | 19–22; 26–27 | 22–26; 17–18 | 1–2; 56–60 | 2; 55–59 |

These are the mean waits in each release's second run.

| Requests | For the thread | For the round | For providers | For the commit |
| --- | --- | --- | --- | --- |
| Saturated fetches: 0.4.0; oblivious | 1.2; 0.9 | 1.0; 5.6 | 1.0; 6.7 | 12.7; 2.8 |
| Those over 20 ms | 1.1; 0.9 | 1.1; 27.8 | 1.1; 32.7 | 32.8; 0.6 |
| Saturated stores | 1.2; 0.8 | 5.6; 3.2 | 8.0; 17.3 | 10.8; 23.2 |
| Stores at 15,000/s | 0.2; 0.2 | 3.4; 3.0 | 2.2; 1.8 | 2.5; 3.7 |
| Those over 20 ms | 0.3; 0.4 | 3.6; 3.6 | 25.9; 9.8 | 3.8; 10.3 |

A hit of the engine needs no sync, so the 1,024 clients queue in misses and stores. In 0.4.0 every request waits for a commit, which spreads the same total wait evenly. That explains the saturated p99s.

| Stream, KB per saturated operation | 0.4.0 | Oblivious |
| --- | --- | --- |
| Levels 0 and 1, and 2.4 KB of log pads; in 0.4.0 only log pads | 3.6–3.7 | 8.0–8.1 |
| Pads | | 4.6–4.7 |
| Level 2, or pages | 7.5–7.6 | 4.5–4.7 |
| The log's closing shares | 2.4 | 1.7 |
| Backup | 0.6–0.7 | 0.3–0.4 |
| The rest: Raft, the audit log, inode blocks | 1.1–1.3 | 0.9 |

An operation misses 0.41 blocks and takes 0.65 steps. About 1% of the log pads are never used, and about 10% of the log's cells are padding, by calculation. So under 0.5 KB could be saved in the log.

## The disk's slow state

At 15,000/s, the store p99 depends on whether the window has an episode of 8 to 12 s in which writes take 2 to 3 ms instead of 0.2. Then 60 to 85% of the stores take over 20 ms.
Both windows that followed a load had one. In steady state the engine changes 7.3 to 7.5 GB of files in 30 s, against 12.4 when saturated. I concluded that this ends the episodes, which was wrong:
two windows of the second comparison had shorter ones, with writes of 0.6 and 1.1 ms, and those decided its p99. None of the six deciding windows of 0.4.0 had one. At 25,000/s both releases have them.

The figures fit a host that accepts about 430 MB/s of newly dirtied pages while it writes its cache back. Pads are never rewritten within that time, so they cost most. A guest cannot confirm this model.

## Options

Each row ran on one machine, and machines differ between rows. Rates are thousands per second, saturated for 60 s after 50 s unless the row says otherwise.

| Option | Result | Adopted |
| --- | --- | --- |
| `dummy_ratio` 2.5 instead of 1.5 | 36.2 and 38.3 against 33.4, and 42.6 for 0.4.0. It stores 34 bytes per live byte instead of 29.5. | Yes |
| The same, after 20 s | 32.9 against 28.4 | |
| Reusing the file that was written last | 35.8 against 38.9, and 40.3 for 0.4.0. 12.3 GB of files changed in 30 s, against 12.6. | No |
| 512 KiB of a node's bulk bytes in the device's queue instead of 128 | 35.9 against 36.2 and 38.3. The fetch p99 halves to 106, and the store p99 rises from 111 to 172. | No |
| 0.4.0 with ten nodes per provider (8+2), after 10 s | 38.4, with 15.9 KB and 455 µs per operation. At 15,000/s its p99s are 29 and 39. | No |

Ten nodes write no fewer bytes than six, since they sync more often. That machine was a slow one, and did not run 0.4.0 on six nodes, so the layouts' rates were not compared directly. Eleven nodes were not run.

I expected the reuse of the newest file to shrink the set of rewritten blocks by a quarter. It did not, as [once before](one-machine-gate.md#the-device-rewards-a-small-set-of-rewritten-blocks).

For the tail, a script drew new switches every 1.3 s in one cluster at 15,000/s. Cells are the effects on the logarithm of the share of requests over 13 ms, with one standard error, from 61 samples.

| Switch | Fetches | Stores |
| --- | --- | --- |
| A log batch at both ticks, each with its own log entry | +0.69 ± 0.12 | -0.20 ± 0.16 |
| A log entry as soon as a batch is durable | +0.33 ± 0.11 | +0.19 ± 0.14 |
| Nodes commit bulk writes at once | +0.03 ± 0.10 | +0.17 ± 0.14 |
| At most five bulk writes of all nodes in the device's queue, by file locks | -0.10 ± 0.11 | -0.13 ± 0.14 |
| Bulk threads at nice 10 | +0.14 ± 0.13 | +0.03 ± 0.17 |
| Bulk threads in `SCHED_IDLE` | -0.15 ± 0.14 | -0.37 ± 0.18 |
| Time slices of 0.2 ms for interactive threads | +0.06 ± 0.10 | +0.15 ± 0.13 |

None was adopted. I expected the first two to help, since they shorten a store's path, but the additional log entries delay fetches. `SCHED_IDLE` can starve jobs on a busy machine, and a paused node would hold a file lock.
The shard threads are not the tail either: in one window, 66 samples at intervals of 2 ms found a task that had run for over 1 ms, and few had run for 4.

**Void runs.** With 9.6 cores of steal, the newest file first and segments of 4 MiB gave 21.0, and then 2,161 errors at 15,000/s. With 13.6 cores, `dummy_ratio` 1.5 gave 18.4 after 996 failed attempts in its load.

## What stands in the way

The rate lacks about 3%, the short episodes at 15,000/s are unexplained, and so are the errors under saturation.
Arrays and log pads are 85% of the bytes, and follow from the steps. Stripes of 8+2 would save 17% of those, and were not built. Seeded pads, large stores and the cost of a JWT were not measured again.
