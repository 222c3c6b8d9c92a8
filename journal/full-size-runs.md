# Shards of full size on separate machines

[paged-engine.md](paged-engine.md#scaling-and-sizing) has the machines and the final figures. Pairs are the fetch / store p99 in ms. Steal time
moved a p99 by 30 ms within minutes, which is more than most changes did, so single runs here establish no gain.

## One shard at 13,125/s

| Build | Round trip, ms | Result | Shard thread | Longest task, ms |
| --- | --- | --- | --- | --- |
| 0ff9ab8, 45 s, before any fault | 5-7 | 77 / 91 | | |
| 8d4a2bc: no scans, new pool and cache | 5-7 | 42 / 54 | 69% | 22 |
| The same with huge pages for ZGC, 35 s | 5-7 | 36 / 46 | 60% | 27 |
| 61469c9 with G1 and huge pages, 80 s | 5-7 | 50 / 64 | 64% | 10 |
| fcd44d8, 40 s | 5-7 | 53 / 67 | 60% | 16 |
| fcd44d8, 45 s, sweep idle | 2 | 28 / 36 | 57% | 23 |
| d86adef, the published runs | 4 | 55 / 64, 45 / 57, 36 / 43 | 60% | 9 |

- The round trip was first set to 3 ms, which measured 5 to 7 under load. It was lowered, after those results, to measure 4.
- Huge pages for ZGC need a kernel setting, so they are not a default. G1 paused for 8 ms every 0.7 s.
- Opening pages on the transport's threads removed 7% of the thread's samples. Tasks of 20 to 30 ms came from trimming the window.
- Schedules were switched every 4 s within one run. The mean p99 of a second was 56 as released; 54 with four uncommitted log entries
  every 3 ms; 50 with the round delay also capped at 8 ms; and 50 with flushes of 64 slots on top. The four entries and the cap were kept.
- The thread's profile is now flat and dominated by cache misses. A slow store spends 11 ms on its commit, 8 at providers, 4 waiting
  for its batch and 2 for the thread. The two published runs that miss 50 ms swept 2,700 and 2,100 pages/s, and the third 1,400.
- The repair and restart rows are from b3de48e, an earlier state of 400f949.

## Sixteen shards

Gateways ran 722be6e and providers 400f949. Two gateway and two provider machines failed by themselves. Two of the four
read-backs ended in the provider's outage and were repeated. 15,476 records had several valid versions, after overlapping writes or unknown outcomes.

Not traced: periods of 10 to 60 s with a p99 of 700 ms and refusals, the waits of 13 s that began 45 s after the provider machines
were destroyed, and one task of 406 ms at a takeover. Some gateways had 0.6 to 0.75 cores of steal time, and one node's puts went unanswered.
Pauses, packet loss, distant providers and partial partitions were not run.

## What moves the p99

Every machine recorded its CPU, steal time, disk and TCP counters each second, and every gateway its metrics each 2 s. One shard ran
8b1d7d8 at 13,125/s, with no emulated delay and a median round trip of 4.8 ms under load. Three runs of 120 s gave 49 / 60, 54 / 71
and 92 / 125. The table groups their seconds.

| Steal time on the leader, cores | Seconds | Median p99 of all operations, ms | Seconds over 50 ms |
| --- | --- | --- | --- |
| under 0.1 | 47 | 38 | 2 |
| 0.1 to 0.25 | 74 | 41 | 13 |
| 0.25 to 0.5 | 61 | 44 | 14 |
| 0.5 to 1 | 72 | 50 | 37 |
| over 1 | 106 | 67 | 97 |

The p99 correlates with the leader's steal time at 0.73, with its sweep rate at 0.10, and with its garbage collections at 0.08 or less.
A run of 300 s before them (43 / 56) gave 0.71, 0.24 and 0.06. So the sweep, the first suspect, was a wrong guess. Providers' counters
were not correlated, and no run had dedicated cores, so steal is the best predictor rather than a proven cause. The product has only
12 ms of margin without it.

The machines use BBR, whose pacing was another suspect. The run of 300 s switched all established connections between BBR and CUBIC
every 20 s. The mean p99 of a second was 41, 39, 68, 39, 50, 43, 46 and 40 with BBR, and 37, 40, 65, 47, 37, 41, 49 and 34 with CUBIC.
That is no gain.

The one-shard rows for pauses and packet loss in scaling.md are from this shard and build, at 6,560/s. Providers 30 ms away gave 144 / 73. A run without faults just
before them gave 48 / 60. At 30 ms the fetch p99 is over four round trips; a record's fragments are read in successive rounds, which is the suspect.

Four shards of that build, on five gateways and 12 nodes per provider (8+2), gave 101 / 113 and 86 / 115 at 52,500/s, for 40 s each;
a profiler ran in the second. Shard threads were 57 to 77% busy, their longest tasks took 14 to 38 ms, and leaders lost 0.2 to 1.1 cores.
Most nodes were 35 to 70% busy, three quarters of it in the kernel. The slice misses the limit, so no run at full size followed.

## The network's tail

One shard ran on one set of machines for two hours, without emulated delay. From the row for 506e86ab on, each gateway also
sent 100 UDP packets a second to the generator's machine and timed their echo.

| Build and leader | Sweep | Steal, cores | Shard thread | Fetch / store p99 at 13,125/s |
| --- | --- | --- | --- | --- |
| c60709b7 on g0, 25 s | running | 0.06 | 82% | 51 / 64 |
| The same, 40 s | running | 0.09 | 86% | 89 / 116 |
| With huge pages for ZGC, 40 s | running | 0.18 | 74% | 72 / 90 |
| With generational Shenandoah and huge pages, 40 s | running | 0.26 | 74% | 172 / 182 |
| Pipelined appends and a lighter thread, on g0, 135 s | running | 0.63 | 82% | 120 / 143 |
| The same on g1, with g0 stopped, 45 s | running | 0.11 | 72% | 45 / 55 |
| With huge pages on g1, with g0 stopped, three runs of 120 s | running | 0.9 | 66% | store 690, 304, 306; 0.1 to 2.5% refused |
| 506e86ab on g0, 120 s | running | 0.17 | | 49 / 59 |
| The same, three runs of 120 s | idle | 0.01 | | 28 / 31, 37 / 41, 31 / 37 |
| The same, three runs of 120 s | running | 0.44 | | 77 / 96, 79 / 96, 66 / 81 |

The rows of scaling.md with a round trip, with ‡, for 20,000/s and for the plain client are from 506e86ab. Its last six runs at 13,125/s had
seven nodes per provider. Other jobs of ours used 16 more machines meanwhile, and may have shared their hosts.

The p99 of a second follows the UDP echo, which involves no code of the product. Its correlation with that second's worst round trip was
0.84, 0.57 and 0.60 in the last three rows, and 0.74 for the plain client. With steal it was 0.36, 0.21, 0.55 and 0.75. In the slow
runs a store waited 1 to 2 ms for the thread and 3 for its batch, as in the fast ones, but 8 to 14 ms each for providers and the commit, against 4.
So the thread no longer sets the p99; the tunnel does, and it slows with the host's load. Gateway g2 had a round trip of 7 to 10 ms whenever it led,
at half the rate.

The product contributes to that tail. The median round trip was 2.1 ms while the leader sent under 1 MB in 10 ms, and 5 to 6 ms while it
sent a flush of 3 to 6 MB, which was 40% of the time. The rows with and without the sweep differ in steal too, so its 35 MB/s are not isolated.

| Tried | Result |
| --- | --- |
| Huge pages for the heap | The thread fell from 82-86% to 74%, as it had from 69% to 60% before. Now a default, with a step in the installation. |
| Pacing flushes and log pads to 1.25 or 2 times their mean rate, switched every 4 s | Median p99 of a second: 103 without, 114 and 107 with. Not kept; it is commit 6e795b8d. The host had 0.6 cores of steal, so a quiet host may differ. |
| `SCHED_OTHER`, `SCHED_IDLE` for bulk threads, both, and nice 10, switched every 4 s | Mean p99 of a second: 84 as released; 84, 81, 82 and 86. Not kept. |

A history of 235,000 calls through the faults of scaling.md passed its check. The waits of 13 s after destroyed machines did not recur on this one shard.
A leader that was cut off from one provider left requests waiting for [8.4 s](slow-nodes.md#stalled-flushes).

## Sixteen shards in steady state

The full-size table of scaling.md is from one cluster. It ran 6dcc90f2 until everything was restarted, and ab193ab6 afterwards. The order was: load,
network conditions, faults, restart, read-back, 210,000/s, `uniform`. The read-back served as the aging, which saved 7 minutes of 376 cores; a shard then stayed at
9.1 to 9.3 million slots. The stores of the last two runs were therefore checked only by their fetches. 13,493 records had several valid versions.

One gateway machine was replaced during the load, for 3 cores of steal. That was useless: it had 1.3 a minute later, and others then had 2.6.
The earlier cluster had given 106 / 136, 149 / 195 and 236 / 213 before steady state, on other hosts, so the two runs compare no builds.

Each gateway timed about 30 TCP handshakes a second with a closed port of a generator's machine. The table groups windows of 10 s of the 16 leaders at 210,000/s.

| Median round trip, ms | Windows | Worst of a typical second, ms | Steal, cores | Requests over 50 ms at the gateway |
| --- | --- | --- | --- | --- |
| under 5 | 21 | 11 | 0.09 | 0.4% |
| 5 to 7 | 122 | 14 | 0.22 | 0.9% |
| 7 to 10 | 140 | 21 | 0.49 | 3.0% |
| over 10 | 325 | 31 | 1.00 | 14.8% |

That share correlates with steal at 0.84, with the round trip at 0.79, and with the sweep's rate at 0.04. Only the first row has the round trip that the goal
assumes. The share omits the client's own hop, and the generators sent 2 to 20 ms late at their p99. By leader, a store spent 1 to 4 ms waiting for the
thread, 6 to 24 at providers and 7 to 29 on its commit. The longest task of the last minute was 5 to 25 ms.

| Finding | Action |
| --- | --- |
| The gateway that was cut off from a provider handed its shard to another leader, although a standby followed it. That leader had been ready first at the start, and a successor was kept for as long as it followed. Its seconds then had a p99 of 130 to 470 ms for a minute. | A ready standby now replaces such a successor. The fault was not repeated with that change. |
| In that handover, 17 requests took over 2.5 s at the new leader, and clients waited up to 7.8 s. The suspect is the refill of the pages whose reads the cut had interrupted: on a busy gateway it falls to 64 pages per 125 ms, and a chunk then takes 8 s. | Open |
| The standby that replaced a destroyed gateway spent about 0.1 s in one task, and refused 1,418 requests as overloaded, which clients retried. | Open |
| `vadelma_bad_shares_total` stayed 0 until everything was killed. One leader then counted 37 in its first 20 s. | Not traced; pieces of puts that the kill interrupted would explain them. |
| The read-back ran at 73,000 records/s. It began during the refill, and each generator lowers its concurrency when the slowest shard refuses. | |

### Exact checks on separate machines

Request logs of the full cluster were too large to copy. The checks ran on those of 3 shards with 20,000 cached records on 24 provider machines, with 922,000 labels.
Five passed. "No label is read in two rounds" failed for 5,060 of 170,928 labels, as it must without `--had-faults` when reads are hedged: a hedge
rebuilds a share from its stripe. A separate script grouped the pieces into stripes by their position in the puts. Each of those labels had at most one read outside a reconstruction.
