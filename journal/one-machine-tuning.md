# Tuning for one machine after release 0.2.0

## Problem

The goal is 66,000 `hospital` operations/s within 25 ms. It was not reached. All runs used the layout of
[paged-engine.md](paged-engine.md#performance-on-one-machine), windows of 3 to 6 s, and builds from during the work on 0.3.0. Most were before steady state.

## Profile

Saturated at 63,000/s, with a p99 of 28 / 35 ms, the busiest threads took these cores: shard 2.5, nodes' network 2.5, HTTP 2.3,
storage connections 1.6, nodes' bulk network 1.4, data writers 1.4, flush 1.1, Ratis 0.9, and the compilers 1.6. A store within 20 ms
spent 1.4 ms waiting for the shard thread, 3.1 for its batch, 3.6 at the providers and 6.0 in the commit. No Java method has over
4% of the HTTP threads by itself. The disk alternates between 720 MB/s at 0.6 ms a write and 450 MB/s at 7.5 ms.

## Switches that gained nothing measurable

Single windows were useless, because the host drifts more than any option gains. So one cluster ran 66 windows at 50,000/s, each with a
random combination of switches; four had over a core of steal and are left out. The store p99 had a median of 36 ms, and ran from
23 to a cap of 80. Cells are the percentages of a regression on logarithms with a trend, and their standard errors.

| Switch | Store p99 | Gateway CPU, ±2 | Node CPU, ±2 |
| --- | --- | --- | --- |
| Submissions and outcomes bypass the shard thread's queue | +1 ± 9 | +1 | 0 |
| A node syncs data every 12 ms | +12 ± 8 | +3 | +1 |
| Round delay of 11 ms | -5 ± 8 | -5 | -5 |
| Read rounds half as long again | -2 ± 9 | -1 | -2 |
| Log batches after a third of the delay | 0 ± 8 | +2 | +5 |
| Four uncommitted log entries | -15 ± 9 | 0 | +1 |
| No delay for the redundant follower | +12 ± 8 | +1 | 0 |
| Proposing on the shard thread again | -10 ± 8 | +1 | +1 |
| Backup puts on the bulk connection again (delete p99 -6 ± 7) | -11 ± 8 | +1 | +1 |
| HTTP threads poll every 1 ms | +15 ± 8 | -4 | 0 |
| Two CPU sets, interactive and bulk (rate -11 ± 5) | -24 ± 12 | +2 | +1 |
| Scheduler slices of 0.2 ms for interactive threads | -15 ± 13 | 0 | -3 |
| `SCHED_BATCH` for gateways | +14 ± 12 | 0 | -1 |

No default changed, except that backup puts returned to the bulk connection. CPU sets lower the p99 and the served rate, so they are no
safe default. Proposals stay on their own thread to unload the shard thread of a large shard; that gain was not measured.
The longer round delay and more uncommitted entries are the two leads.

## Whole clusters

| Change | Result | Kept |
| --- | --- | --- |
| Less inlining in nodes | Their compilers took 128 and 129 CPU seconds in the first 90 s, against 196 and 173 | yes |
| That, and no uncommon traps, in gateways too | Nodes 144 and 145; gateways 35 against 62–71, but the flush threads took half as much again | no |
| Generational Shenandoah with huge pages | Gateways 245 against 235 µs; store p99 42–54 against 30–42 ms at 50,000/s | no |
| Six shards | 419–466 against 357–369 µs; store p99 58 and 633 ms | no |
| Four HTTP threads, plain client | Store p99 37, 74 and 93 ms at 30,000, 40,000 and 50,000/s, against 31, 52 and 76 with two. Bursts 46, 106 and 122 against 35, 65 and 118. | no |

Three runs collapsed about 60 s after the start, with 3 to 4 cores in the nodes' compilers. The periodic inspection made a TLS handshake
from every gateway to every node at once, which probably deoptimized the nodes' network code. It now uses established
connections, and spreads the handshakes. The compilers' burst was absent from the six later profiles, though these did not cover every second.

A warm cluster loaded 30,000 records/s at 41 KB each, which is 1.2 GB/s. So 50,000/s needs fewer bytes.

## A full shard against release 0.2.0

0ff9ab8 and a0128ff alternated at 20,000/s; [paged-engine.md](paged-engine.md#a-shard-of-full-size) has the command and the p99s.
Loading took longer than guessed, so the timeout of 250 s ended all six runs, four of them inside the window of 30 s. No answer was wrong.
The cache of 64 MiB is 5.3% of the record bytes, a little over the benchmark's limit.

| | 0ff9ab8 | a0128ff |
| --- | --- | --- |
| Window, s, rounded down to 5 | 5, 30, 15 | 30, 20, 15 |
| Steal, cores | 2.6 (void), 0.5, 0.1 | 0.0, 0.0, 0.1 |
| Store median, ms | 22.7, 12.5, 11.4 | 7.7, 8.7, 8.4 |
| Slowest store, ms | 94, 74, 69 | 26, 28, 27 |
| Nodes' CPU time per operation, µs | 314, 277, 288 | 277, 300, 281 |
| Loading, records/s | 19,931, 22,810, 20,985 | 22,874, 21,662, 21,233 |
