# The oblivious engine against release 0.4.0, over the disk's whole cycle

**Problem.** To become the default, the engine must saturate `hospital` with full pads at 0.9 times the rate of 0.4.0 (541274e7), with a p99 no worse.
[Earlier runs](time-table-oblivious.md) gave 0.81, with rates that varied by 40%. **These runs missed the gate: the ratio is 0.83, and the store p99 is about twice that of 0.4.0.** [A later comparison](one-machine-steady-state.md) replaces them.

One virtual machine with 32 vCPUs (AMD EPYC) and one disk ran three shards, six nodes per provider and the generator. Each run is a new cluster with 310,000 records and `--cache-mib 10`.
A scratch variant of `tools/bench/measure-windows` also sampled the device and the threads' writes. Cells give each run, and times are ms. An asterisk marks a void run, with over one core of steal.
No answer was wrong, and no request of a measured window failed.

## Saturated for 60 s

The window is `hospital:c1024:25:60`. The releases alternated, and the engine is that of b5fbe707.

| | 0.4.0 | Oblivious |
| --- | --- | --- |
| Operations/s | 45,303; 47,081; 45,460 | 36,627; 37,775; 38,296 |
| Fetch p99; store p99 | 57, 57, 60; 78, 77, 83 | 175, 173, 171; 111, 106, 104 |
| Disk KB per operation | 14.8–15.1 | 22.7–22.9 |
| MB/s: mean; typical of the slow state; of the fast one | 679–701; 550; 900 | 834–870; 660; 1,150 |
| CPU µs per operation | 317–344 | 390–414 |

**Under saturation the device has a cycle of 30 to 40 s:** about 12 s fast, and the rest slow. A shorter window measures its phase. Windows of 16 s gave 34,209, 46,326 and 29,287/s,
for 48,983, 54,035 and 47,024 with 0.4.0, a ratio of 0.70. Runs of 60 s agree within 5%. So the saturated rates of [the four variants](engine-costs.md#searching-for-fewer-bytes), from 13 s each, decide nothing.

I expected long windows to raise the ratio to 0.9, because 0.4.0 would use up the host's cache too. It does, but the fast state returns for both.

## At 15,000 operations/s

The window is `hospital:15000:40:40`, with 14940402.

| | 0.4.0 | Oblivious |
| --- | --- | --- |
| Fetch p50 / p99 | 6.3 / 19; 6.0 / 16; 6.0 / 16 | 9.8 / 52*; 3.9 / 16; 3.8 / 16 |
| Store | 9.4 / 25; 8.9 / 17; 9.0 / 17 | 24.3 / 85*; 10.2 / 33; 10.0 / 38 |
| Delete | 92 / 124; 90 / 120; 90 / 120 | 63 / 141*; 41 / 77; 40 / 79 |
| Disk KB per operation | 25.7–25.9 | 27.6*; 26.7; 26.5 |
| Gateways' CPU µs per operation | 524; 483; 488 | 505*; 467; 447 |

After a warm-up of 40 s the fetch p99 equals that of 0.4.0. In each valid run, one of the four periods of 10 s had slow writes, with 1.0 and 1.9 ms at the 90th percentile instead of 0.2.
0.4.0 had no such period at 3% fewer bytes, and the cause of that difference is unknown. The load's aftermath is real: 10 s after it the engine writes about 500 MB/s, and needs 10 s more to fall to 400.

## Bytes by cause

These are the bytes of the writer threads' system calls, in KB per operation, in the saturated windows of 60 s.

| Stream | 0.4.0 | Oblivious |
| --- | --- | --- |
| `LOG_PADS`: log pads, and short-lived arrays | 3.6–3.7 | 8.7–8.9 |
| `PADS` | | 6.6–6.8 |
| `DATA` | 7.5 | 4.7–4.9 |
| `LOG` | 2.4–2.5 | 1.7–1.8 |
| `BACKUP` | 0.7 | 0.3–0.4 |
| Raft and the audit log | 0.25 | 0.17 |
| Zeroing of freed files | 0.01 at most | 0.02 |
| The device's remainder: inode blocks, partial blocks, checkpoints | 0.4–0.6 | 0.1–0.4 |

So arrays and log pads are 89% of the engine's bytes, and syncs, metadata and erasure offer nothing. The kernel's block events were not available, so requests were not counted by cause.

## The device rewards a small set of rewritten blocks

24 threads wrote and synced 256 KiB at a time, each in its own file, in one ring of hot blocks and one of cold blocks. Cells are the means and ranges of periods of 4 s, from one run of each row in this order.

| Blocks | MB/s |
| --- | --- |
| 18 GB, first write | 1,328 and 957, then 431–450 |
| 18 GB, rewritten for 28 s | 840 (484–2,070) |
| 2 GB, for 12 s | 2,350 (2,000–2,620) |
| 70% of the writes in 2 GB, and 30% in 16 GB | 1,570 (913–2,575) |
| 70% in 6 GB, and 30% in 12 GB | 1,050 (612–1,943) |
| 70% in 2 GB again | 1,480 (820–1,926) |

This fits a host that throttles newly dirtied pages. The saturated engine changes 7.1 to 7.5 GB of files within 10 s. Two variants ran in rotation with the engine as it is, twice each,
in the windows `hospital:15000:10:22 hospital:c1024:4:22`. The first round had 6 to 10 cores of steal, so each variant has one valid run.

| Variant | Files changed in 10 s at 15,000/s, GB | Store p99 there | Saturated, operations/s | Its store p99 | Its MB/s in the slow state |
| --- | --- | --- | --- | --- | --- |
| As it is | 5.3*; 4.5 | 180*; 82 | 27,567*; 31,177 | 135*; 104 | 613–691 |
| The newest free file first, and segments of 4 MiB | 4.0*; 3.7 | 167*; 103 | 23,722*; 30,617 | 129*; 118 | 580–694 |
| No limit on a node's bulk bytes in the device's queue | 4.6*; 4.6 | 57*; 121 | 28,902*; 39,068 | 247*; 192 | 683–773 |

Neither was adopted. Tighter reuse does not raise the slow state's rate; part of its smaller count is only the smaller files. Without the limit the slow state is about 8% faster, and the saturated store p99 nearly doubles.
The rest of that row's rate is the phase of the cycle. One load of the void round had 85 failed attempts.

**What stands in the way.** At 867 MB/s, a ratio of 0.9 needs 21.2 KB per operation, or 7% fewer bytes. By the [model](engine-costs.md#searching-for-fewer-bytes), `dummy_ratio` 2.5 saves 4.5% and half as many partitions 5%.
The former saves pads, which are always cold blocks. Neither has been timed over a whole cycle, and neither is known to help the p99.

## Single requests

One HTTP/1.1 client sent them to one gateway, from 3 s after the saturated windows. Cells are the medians of 21 requests, or of 3 for 16 MiB. A fetch follows the stores, so some small ones are hits.

| | 0.4.0 | Oblivious | Target |
| --- | --- | --- | --- |
| Store of 2 KiB | 5; 5; 6 | 30; 7; 16 | |
| Store of 64 KiB | 135; 132; 134 | 31; 8; 16 | 20 |
| Store of 16 MiB | 778; 618; 628 | 2,183; 2,145; 1,853 | |
| Fetch of 64 KiB | 124; 3; 3 | 17; 27; 31 | |
| Fetch of 16 MiB | 2,645; 2,818; 2,676 | 760; 897; 682 | 500 |
| Delete | 91; 77; 86 | 49; 37; 48 | Three times a store |

A store of 16 MiB is three times as slow as in 0.4.0. The engine's small stores vary, perhaps because rounds still had the size of the saturated window, so the cluster was not idle. That was not checked.

## A JWT instead of the static token

A saturated window of 10 s with one RS256 token followed each window of 16 s. The gateways' CPU µs per operation went from 241 to 244, from 233 to 262, and from 250 to 265.
The median is 6%, for a target of 5%. But the rates differed too, by +10, -24 and -4%, and the cost per operation rises as the rate falls. This neither meets nor misses the target; it needs a fixed rate.

## Faults

These are single runs on one shard of 100,000 records, at 6,000 operations/s from clients that retry. That is under 3% of a full shard.

| Fault | Result |
| --- | --- |
| The leader is killed | No error, and no answer for 1.14 s. The slowest requests of four successive seconds took 1.2, 2.0, 2.6 and **2.7 s, for a target of 2 s**. |
| Every process is killed | `cluster start` returns after 11.9 s, and all records are read after 27.4 s, with no failed attempt. |
| One node of each provider returns empty | Redundancy is complete after 101 s. The load ran for the first 60 s, with no error and a slowest request of 721 ms. |

The last two rows come from a run that reached its timeout while it stopped the cluster, so its count of wrong answers and its own result for a killed leader were not recorded.
