# Twenty-seven nodes on one disk and 32 vCPUs

## Problem

The store p99 ran from 25 to 94 ms between windows of one cluster, and [13 switches](one-machine-tuning.md) had shown nothing.
Those trials did not record the device. These did: every 1.5 to 2.3 s a script changed the switches of a running cluster, and read the stage metrics,
`/proc/diskstats` and the steal time. A *slow* store takes over 20 ms at its shard. All clusters had 310,000 records.

## The device has two states

Six clusters at 36,000/s, before steady state, gave 120 windows. The device wrote 430 to 465 MB/s in the medians of every switch.

| State | Windows | Mean write, ms | Slow stores |
| --- | --- | --- | --- |
| Fast | 62 | 0.2–0.7 | 0.4–23%; mostly 0.5–1.4% where the host withheld little CPU time |
| Slow, for 5 to over 40 s | 58 | 0.8–13 | 18–100% |

In the slow state the `providers` and `commit` stages both triple. No switch helped there. The host probably writes its own cache
back meanwhile; a guest cannot see that. This is why the earlier regression, at 50,000/s, had such large errors.

A cluster makes about 4,600 syncs a second at 20,000/s: 1,400 for Raft, 1,050 for the write-ahead log, 1,000 for flushes, 830 for the backup and 310 for log pads.
On ext4 without a journal each is three device requests in series: the data, the inode and a cache flush. A store waits for two syncs, so it
queues six times. A flush puts about 3 MB into that queue at once.

## Options

The regression is over the 62 fast windows, with a term for each cluster. Cells have one standard error.

| Switch | Logarithm of the slow share | Mean write, ms | Kept |
| --- | --- | --- | --- |
| Each node commits flushes and log pads every 20 ms, at a random phase | +0.07 ± 0.31 | -0.20 ± 0.03 | at 32 ms, with even phases |
| Every 45 ms | -0.07 ± 0.29 | -0.23 ± 0.03 | |
| The idle I/O class for those two writers | +0.17 ± 0.20 | +0.04 ± 0.02 | no |
| `SCHED_IDLE` for bulk, compiler and collector threads | -0.38 ± 0.20 | +0.04 ± 0.02 | no: it could starve a node of one core |
| Gateways on 20 vCPUs, and each provider node on 2 of the other 12 | -0.68 ± 0.21 | -0.01 ± 0.02 | as `tools/bench/bind-cpus` |

A second series used the committed schedule. Four of its six runs lost 4 to 7 cores to the hypervisor and are void; they had 26 to 84% slow stores with any switch. The other two have
29 and 30 windows. Cells are medians.

| | 28,000/s | 20,000/s, round delay of 9 ms |
| --- | --- | --- |
| Slow stores, commits at once → in turn | 3.0 → 3.4% | 1.8 → 0.7% |
| Mean write, the same | 0.44 → 0.30 ms | 0.37 → 0.21 ms |
| Slow stores: unbound, pairs of vCPUs, one set of 12 | 5.4, 2.3, 2.8% | 2.6, 1.1, 0.8% |

So committing in turn cuts the device's latency by about a third or more in all three series, and the slow share in only one. The guess that it would
matter more than the scheduler was wrong. Only `cluster start` turns it on, since a node with its own disk gains nothing.

Unbound, the threads that clients wait for spend 4 to 6 core-seconds a second in run queues, with 13 vCPUs idle. This virtual machine's kernel boots with an
option to pack tasks onto few vCPUs, so the gain of binding may not carry over to other machines. That is a second reason why it is no default.

## A suspected regression

Three windows of 5 s had saturated `uniform` at 12,500 to 12,900/s, against 18,000 to 30,000 before. Three results within 3% looked like a cap in the code:
the write window of 1,024 slots over a commit every 32 ms, or `LogPadBudget`. **That guess was wrong.** `bind-cpus` ran only after those windows.

[Nine alternating runs](one-machine-runs.md#saturation-against-release-020) recorded the device in every second. Cells are the median operations/s of the seconds with at most one core of steal, and their number.

| `uniform` | Mean write under 0.8 ms | 4 to 13 ms | Best second |
| --- | --- | --- | --- |
| Commits in turn | 31,000 (22) | 16,300 (5) | 33,500 |
| Commits at once | 31,400 (19) | 17,100 (18) | 33,500 |
| Release 0.2.0, which has neither the schedule nor the budget | 31,500 (27) | 15,700 (7) | 35,300 |

The state of the device halves the rate, and the build changes little. The three windows had written 430 to 440 MB/s, their host's rate in the slow state.
They probably agreed because each began after the same amount of writes. Nothing was changed.

Loading a new cluster ran at 16,000 to 20,000 records/s, and at 16,000 to 17,000 in 0.2.0. Rates near 30,000 need a [warm cluster](one-machine-tuning.md#whole-clusters).
Commits at once loaded faster in each round, by 17, 2 and 15%. But three later clusters with the schedule loaded 19,400 to 21,100/s, as fast as those without it.

The device also has a third state: for 1 to 6 s a write takes 60 to 260 ms. It occurred under this product and under PostgreSQL.

## The nodes' JVM

Three alternating runs each, with the pauses of all 24 nodes over 48 s.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| A young generation fixed at 128 MiB, in a pre-touched heap | 1,655–2,236 pauses of 2.8–3.7 ms | 432–452 of 4.8–5.1 ms | the fixed size |
| `MaxTenuringThreshold=1` (with the round delay below; unequal steal) | Mean pause 7.1, 10.4, 9.6 ms; longest 26, 29, 23 | 6.0, 4.3, 3.2; longest 19, 14, 9 | yes |
| Netty's pooled allocator, with the first row | Gateways 250–281 µs, nodes 138–162 | 246–294 and 126–164 | no |
| A round delay of 9 ms | 13.7, 14.5, 15.6 KB per operation | 12.6, 13.4, 14.9 | no: the stage `round` grew by 0.8 ms or more |

The scrub allocated twice the 8 MiB/s that it reads, by calculation a quarter of a busy node's garbage. It now reuses one buffer. That was not timed by itself.

## CPU profile

`perf` over all nodes at 20,000/s, 482 µs per operation, on a machine that other work overloaded. Only the shares are meaningful.

| Threads | Share | Of that, in the kernel |
| --- | --- | --- |
| Nodes' network | 22% | 31% |
| Raft | 15% | 38% |
| Gateways' storage connections | 14% | 37% |
| Nodes' writers | 12% | 54% |
| Shard | 11% | 9% |
| HTTP | 11% | 16% |
| Compilers | 6% | 2% |
| Flush | 4% | 3% |

No Java method has over 0.5% by itself. The JVM's cipher and checksum intrinsics take 4.5%, BoringSSL 4.4%, and waking and switching threads about 9%. The nodes answer 10,000
requests a second, each for about 200 µs in their network threads and 130 µs in the gateway's connections. So only fewer requests and syncs can
halve the CPU time; replacing Netty's pipeline, by estimate, would save an eighth.
