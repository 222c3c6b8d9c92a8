# The second run at full size, and beyond

## The question for separate machines

[The first run](time-table-full-size.md) lost its time to slow nodes, to repairs that they caused, and to changes of leader.
With those changed, and with standbys: does `hospital` at 105,000/s and 210,000/s stay within twice the floor on 60 million records, and what is the next limit? What do pauses, a killed leader, a lost node and a restart cost at that size?
Then, for 600 million records: what breaks first in one shard of 15 million records, and in a cluster of 160 shards?
One machine cannot answer that, since the slow machines and their network links are the subject.

**It is better than the first run, and still misses every target but perhaps that for pauses.** No answer was wrong. Pairs are fetch / store, and times are ms. *Steal* is CPU time that the hypervisor withholds.

## Method

The shared virtual machines had 344 cores: 19 gateways of 6, of which three were standbys, 19 workers of 2, and 48 nodes of one core for each provider (4+2). Twelve generators had 4 cores each.
Traffic crosses a user-space tunnel, and processors differ by up to a factor of 2. Pads were full. Three gateways and two generators with 50% steal were replaced after the first trials, and others then became as slow.

| Runs | Build | Patches, not committed |
| --- | --- | --- |
| The load | 49bca173 with d29f892b, 05265414 and 5b6418c9 | Gateways ran jobs as equals of the workers from the second minute. Timeouts of jobs varied, and few repairs began in the last five minutes. |
| The time table's other columns | 1925f578 with 030ccf52 and d8b19f73 | One job of a repair at a time. At 105,000/s a job was late after 2 s, and no new repair began. |
| The restart | 0d568fa6 | None |
| All others | 0d568fa6 | A growth limit of 89%; see [below](#what-stands-in-the-way) |

**No run is in steady state.** Providers held 14 times the records' bytes after the load and 22 times an hour later, and nearly every shard was repairing a few incomplete columns at any time.
Figures join the generators' histograms. The generators lost 13 to 26% of their cores in the `hospital` runs, and the slowest sent up to 260 ms late at its p99 in the time table's, which the latencies include. Some runs reused a seed, and so a working set.

The *floor* is the p99 of 16 bare gateways at 13,125/s each, beside repairs. In three runs its median was **78, 108 and 88 ms, and the slowest gateway's was 822, 672 and 1,454.**
One gateway has 6% of the requests, so the floor of all requests together is near that gateway's. The median is used here, which is the stricter reading.

## The time table

| | Load, 60 million | 105,000/s for 120 s | 210,000/s, the last of three runs of 120 s |
| --- | --- | --- | --- |
| Took | 1,003 s | 104,500/s served; 0.17% failed | 207,600/s served; 0.49% failed |
| The first run | 1,308 s | 104,000/s; 0.6% | 195,000/s; 4.8% |
| Limit | 400 s | The floor | 400,000/s, or 330,000 without the stolen time |
| Counted as | 2.3 ms of CPU per record, on 344 cores | | 0.86 ms of CPU per operation, on 344 cores |
| Half / 90% / all finished | Shards, to 99.6%: 864 / 924 / about 1,000 s | Fixed duration | Fixed duration |
| Typical request; slowest 1% | A mean of 140; refused | 53 / 68; 669 / 1,353 | 96 / 127; 1,356 / 835 |
| Gateway, % of its cores: the product, the tunnel and kernel, disk, steal, idle | 28, 21, 1, 9, 42 | 31, 18, 1, 22, 28 | 37, 20, 1, 18, 24 |
| Worker, the same | 27, 33, 0, 11, 29 | 21, 24, 0, 22, 32 | 25, 25, 0, 23, 26 |
| Node, the same | 16, 30, 2, 7, 46 | 22, 26, 3, 14, 35 | 24, 25, 3, 15, 34 |
| Nodes with under 10% idle | 0 or 1 | 5 | 8 |
| A store waits for the thread, its round, providers, the commit | 4, 79, 40, 22, in one minute of the middle | 8, 20, 40, 30 | 12, 20, 68, 41 |
| A fetch, the same | | 7, 9, 24, 25 | 12, 35, 44, 39 |
| Why the last were last | The last shard's leader had 20 to 50% steal | Three leaders with 27 to 43% steal, and two changes of leader | Two leaders with 26 to 40% steal, one gateway that led two shards, and jobs that had used their lag |

| Per operation in that run at 210,000/s | CPU µs | KB sent / received | Disk KB written / read |
| --- | --- | --- | --- |
| Gateways, as leaders, followers and hosts of a third of the jobs | 312 | 11.6 / 8.4 | 0.4 / 0 |
| Workers | 93 | 11.1 / 4.5 | |
| Nodes | 455 | 10.4 / 19.1 | 24 / 30 |

## The targets

| Run | Result | Target |
| --- | --- | --- |
| `hospital` at 210,000/s, three runs of 120 s | 3.1, 0.70 and 0.49% failed. The p99 was refused, 1,493 / 1,437 and 1,356 / 835. | About 200: missed |
| Plain clients at 105,000/s with `--burst-share 0.25 --turnover 60`, 60 s | 0.43% failed; 3,640 / 4,473 | No failure, and about 200: missed |
| `hospital` offered at 300,000/s, 40 s | 265,200/s served; 8.4% failed | 300,000/s: missed |
| `uniform` at 105,000/s, 30 s | 76,200/s served; 24% failed | No failure: missed |
| A leader's traffic, on [a lone shard](one-shard-gate.md#with-the-default-settings) | 7.0 KB out and 5.5 in per operation | 11 in all: missed |
| All nodes pause for 200 ms, 1% of the time, at 105,000/s for 55 s | A p99.9 of 503 / 447, a p99 of 274 / 266 and no failure. The window before it, without pauses, had 1,885 / 1,925, 414 / 472 and 0.04%. | Within 1.2 times: met once, by less than the noise. In a pair that `disk_full` spoiled, the fetch p99 rose from 538 to 1,829. |
| A leader is killed at 210,000/s | A standby took over, and about a third of that shard's requests failed for the remaining 55 s. | Its p99 in 10 s: missed |
| One node of each provider is lost at 105,000/s, for 540 s. Two returned empty, and two stayed down by a fault of the script. | 0.13% failed; 775 / 729. Of 4,579 degraded extents in nine shards, 1,289 remained at the end. A read-back of 360,000 records passed. | 10 minutes: missed |
| All processes are killed and started, at 26,250/s | First answers after 20 s, and under 5% refused after 48 s. 15 refills had ended after 67 s, and the last after 90. The first run needed 134. | 30 s: missed |
| The load | 1,003 s | 600 s: missed |

## The changes

| Change | Gain by itself | Cost |
| --- | --- | --- |
| New extents avoid a node whose puts take over three times as long as its peers' (5b6418c9). It is tried again after a backoff. | Not measured. | The first spare in the ring fills: one node had 1 GB free while the mean was 8. |
| One incomplete column starts that backoff (030ccf52). My first rule needed a second of slow writes, and the small writes between two large jobs reset it: one node left five columns of a shard incomplete in 45 s without being avoided. | None visible: 0.7 incomplete columns a second at 210,000/s before, and 0.5 to 0.9 after, under more steal | |
| A late node has at most four unanswered gets (5b6418c9). | Not measured. Hedges at 105,000/s stayed near 3,400 a second. | Without a timer that asks it after all, the p99 under packet loss was 132 ms in virtual time, where the limit is 100. |
| Gateways run jobs while all workers have a backlog, and a host reports the wait for its job threads (915676dd). | With gateways as hosts, the load went from 39,600 to 62,600 records/s in consecutive minutes. Failures at 210,000/s fell from 5.3% to 0.6%, together with other commits. | Jobs on leaders' links |
| That wait is remembered for seconds (030ccf52). | In alternating periods of 30 s, the lag was over 90% used in 27% of the samples instead of 38%. Failures did not fall. | |
| A status counts the backup's extents in one pass (d8b19f73). | It had been 5% of a leader's thread. | |
| The generator has a queue for each shard (d29f892b). | Half of the shards finished within 30 s of the first. Not measured by itself. | Its minimum of 16 tasks is now per shard, so with 160 shards it repeats refused stores without a pause. |
| The growth limit counts the other shards by their roles (05265414). | The load and the next 40 minutes had no `disk_full`. | |

Parity needed no rotation. Each shard starts at another node of the ring, so all 48 already served reads. Rotating it within a shard would add half to its gets.

These alternated with the default at 210,000/s, in periods of 20 or 30 s. Cells are the median of each second's p99. None was kept.

| Variant | Default | Variant | Why not |
| --- | --- | --- | --- |
| A round delay of 12 ms for 6 | 1,286; and 459 at 105,000/s | 1,028; 397 | It raises the median on quiet machines. `round_delay_micros` selects it. |
| Jobs aim at 15% of their lag, for 45% | 1,352 | 1,139 | The default's periods included a change of leader. |
| A job is late after 2 s, for 0.8, and counts as 8,000 more slots | 1,303; 8 abandoned jobs/s | 1,237; 1 | I built it as a limit that grows with the host's delay. A job thread that stalled for 1.1 s then cost requests on a small shard. |

## What stands in the way

1. **Leaders on slow hosts set the p99.** In one run at 210,000/s, a leader with 48% steal had a mean of 407 ms, and one with 6% had 70. Two to five of 19 gateways had over 30% at a time, which three standbys cannot absorb, and a shard moves only within its group.
   The profile is flat: the shard's thread spends 23% admitting requests and 20% applying log entries, and the HTTP threads use a little more than that thread. Dedicated cores were not available.
2. **Jobs finish in order, and the lag is 4 s.** A job of 50 MB that met a slow node or worker took 2 to 4 s, so rounds stop while machines are a quarter idle. That also limits the load and `uniform`, to 150,000 to 210,000 steps a second.
   A longer lag, smaller pad arrays, or closing arrays on twelve nodes instead of six would help. The first two change what replicas compute, and none was tried. No bulk path for the load was built.
3. **Late jobs are mostly the worker's fault here, against the first run's guess.** Most had read no slot after 0.8 s, on a slow worker that had got 10 to 30 jobs at once. So a job that nodes delay is still repeated elsewhere. That matters only when all nodes are saturated, as [with 160 shards](#160-shards).
4. **A standby that follows five shards is nearly full.** Applying their logs took 0.7 to 0.8 cores and its collector 0.3 to 0.4, before it led anything. After the kill, requests waited 0.7 s for the shard's thread. That machine also had a slow processor.
5. **One repair runs at a time.** A repair of a few incomplete columns takes minutes, and one was nearly always running. So the repairs of the lost nodes began 1 to 5 minutes late.
6. **Nodes pay for messages.** They used 92 cores at 105,000/s and 95 at 210,000/s, and the tunnel and kernel had half of that. Nothing was changed there.
7. **The growth limit still refuses early.** With 63% of the space used, and 76% calculated for steady state, every gateway gave some `disk_full` after the restart, and two shards went on refusing growth. Not traced. Those two were probably behind the others, and assumed that all had as much ahead.

## One shard of 15 million records

It ran 0d568fa6 on three gateways of 8 cores, three workers of 4, twelve nodes of 2 cores at the closing provider, and 18 of one. **Pads were seeded,** because a shard writes to six nodes of a provider until they are full, and full pads would need 37 GB on each of these disks of 24.

| Measure | Result |
| --- | --- |
| The load | 29 minutes, at 8,766 records/s |
| `hospital` at 13,125/s for 240 s | No failure. Medians of 26 / 31, and a p99 of 126 / 110. |
| Its checkpoint, in that window | 1.55 GB in about 30 s. The worst second had a p99 of 528. |
| The leader is killed; clients retry | No failure, and waits of up to 1.04 s. A read-back of 100,000 records passed. |
| That gateway starts again | It listened after 40 s, downloaded a checkpoint, and led again after 93 s. |
| The leader's live heap, with its cache | 4.6 GB |

Nothing broke. The next limits are the shard's thread, which was 80% busy, and the six nodes' disks.

## 160 shards

The 19 gateways held 25 or 26 replicas each, and 1.2 million records in all.

**The open files broke first.** Each replica, also a follower, keeps four connections to every node. With 192 nodes, ten gateways halted at those machines' limit of 20,000. The systemd unit allows 262,144.
With 96 nodes, a gateway had 12,000 files and 540 threads, a node had 3,700 connections, and all shards served after 76 s.

| | Served per second | p99 | Failed | Gateways; nodes, % idle |
| --- | --- | --- | --- | --- |
| No requests | | | | 64; 77 |
| The load | 9,700 records | | 94% of the attempts | 19; 5 |
| `hospital` at 10,200/s, 30 s | 9,700 | 870 / 1,326 | 0.11% | 20; 3 |
| At 26,300/s | 24,800 | 1,696 / refused | 0.52% | 18; 3 |
| At 52,600/s | 49,900 | 2,333 / 6,968 | 0.50% | 18; 3 |

**Then the constant traffic saturates the nodes.** A shard in use cost half a core of gateways and nearly half a core of nodes, whatever its rate. In the load, 141 jobs a second were abandoned because the nodes were slow, and failed writes made shards refuse stores.
The hit rate was 0.98, since each gateway's cache has a minimum of 256 MiB. A read-back of 60,000 records passed. Neither limit was fixed. 160 full shards would have ten times these machines, which was not run.
