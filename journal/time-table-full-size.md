# Where the time goes in the oblivious engine, at full size

## The question for separate machines

The engine has never run with more than one full shard. With 60 million records in 16 shards, on 344 cores: how long does the load take, what is the latency of `hospital` at 105,000/s and 210,000/s
beside the floor, where does it saturate, and which machines are the limit? One shard cannot answer that, since there no machine is shared by several shards and the slowest of 16 leaders is missing.

**It misses every target.** [A second run](time-table-full-size-2.md) followed the findings. No answer was wrong. Pairs are fetch / store, and times are ms. *Steal* is CPU time that the hypervisor withholds.

## Method

The shared virtual machines were 16 gateways of 6 cores, 14 workers of 4, and 48 nodes of one core for each provider (4+2), with no standby. Eight generators had 6 cores each.
Traffic crosses a user-space tunnel with one thread per machine, and processors differ by up to a factor of 2. The nodes are that small because each has only 24 GB of disk.

The build is c824ef81, with full pads and a `dummy_ratio` of 2.5. After the load, gateways also had 0357af7b and a growth limit of 88% for 80; see [the findings](#findings).
Each figure is one run, over HTTP/2 with routing unless stated, and joins the generators' histograms. **None is in steady state:** providers held 12.5 times the records' bytes after the load, and 18.7 at the end, and repairs of incomplete columns were running.
The generators lost 10 to 22% of their cores to steal. The slowest sent up to 0.5 s late at its p99 at 105,000/s, and 2.9 s at 210,000/s, which the latencies include.

The *floor* is the p99 of 16 bare gateways at 13,125/s each, which wait for 6 of 7 nodes. It ran just after the load, beside repairs: **87 ms in the median, and 45 to 198.** So 50 ms was out of reach on these hosts.

## The time table

| | Load, 60 million | 105,000/s for 120 s | 210,000/s for 60 s |
| --- | --- | --- | --- |
| Took | 1,308 s; about 66,000 records/s while all generators ran | 104,000/s served; 0.6% failed | 195,000/s served; 4.8% failed |
| Release 0.4.0, [on other hosts and with other traffic](time-table-0.4.0.md) | 742 s | 101,400/s; 3.3% failed | 137,700/s; 34% failed |
| Limit | 440 s | The floor | 373,000/s |
| Counted as | 2.5 ms of CPU per record, on 344 cores | | 0.92 ms of CPU per operation, on 344 cores |
| Half / 90% / all finished | Shards, to 99.6%: 1,134 / 1,226 / 1,298 s | Fixed duration | Fixed duration |
| Typical request; slowest 1% | A mean of 240; refused | 37 / 45; 1,265 / 681 | 173 / 189; refused |
| Gateway, % of its cores: the product, the tunnel and kernel, disk, steal, idle | 33, 21, 1, 11, 34 | 35, 22, 1, 13, 30 | 40, 22, 1, 9, 29 |
| Worker, the same | 22, 24, 0, 15, 39 | 16, 18, 0, 20, 45 | 23, 24, 0, 18, 36 |
| Node, the same | 16, 29, 2, 11, 42 | 22, 25, 5, 11, 37 | 23, 27, 5, 11, 35 |
| Nodes with under 10% idle | 2 | 6 | 13 |
| A store waits for the thread, its round, providers, the commit | 5, 165, 41, 26 | 4, 14, 25, 17 | 46, 107, 82, 33 |
| A fetch, the same | | 5, 18, 24, 17 | 47, 105, 63, 53 |
| Why the last were last | Slower nodes and workers; the generator's retries; `disk_full` | Slower nodes, and changes of leader | The same, and gateways that led two shards |

The load's time includes a restart of the gateways, several of the generators, and two minutes of `disk_full`. Its shares are from 450 s in the middle, for most of which gateways ran jobs too.

| Other runs | Served per second | Median | p99 | Failed |
| --- | --- | --- | --- | --- |
| `hospital` at 52,500/s, 45 s | 52,300 | 27 / 32 | 170 / 142 | 0.014% |
| The same for 35 s, just after the gateways' restart | 52,000 | 50 / 51 | 877 / 959 | 0.14% |
| `hospital` with 16,384 clients, 45 s | 135,800 | 47 / 52 | 1,676 / 857 | 0.6% |
| Plain clients at 105,000/s, with `--burst-share 0.25 --turnover 60`, 40 s | 100,600 | 115 / 125 | 9,651 / 8,127 | 0.8% |
| `uniform` with 8,192 clients, 25 s | 50,500 | 101 / 43 | refused / 355 | 1.1% |

A closed loop measures the slowest shard, at which its clients collect. So it gave less than the open loop at 210,000/s.
Three earlier runs, at 52,500/s, 105,000/s and 210,000/s, were spoiled by `disk_full`. The second refused 16% of its requests and the third 19%.

| Per operation at 210,000/s | CPU µs | KB sent / received | Disk KB written / read |
| --- | --- | --- | --- |
| Gateways, as leaders and followers | 302 | 7.8 / 7.8 | 0.7 / 0 |
| Workers | 133 | 18.9 / 8.0 | |
| Nodes | 490 | 12.7 / 22.4 | 24 / 29 |

**All processes were killed and started** at 26,250/s. The first answers came after 26 s, and 12% were still refused after 80 s. A refill took 14 to 51 s, against 13.5 for a lone shard, and the last ended after 134 s.
A read-back of 320,000 records then passed. Faults of single machines and network conditions were not run.

## Findings

Machines were 30 to 45% idle, so this is a tail and not a lack of capacity. In the order of their cost:

1. **A few slow nodes set the rate of their shards, and nothing moves off them.** The busiest had 16 to 57% steal and no idle time. Every round reads 16 data nodes and every job writes to 6, so most shards had one.
   Jobs then use up their lag, and rounds stop. Shards hedged 235 gets a second each at 105,000/s, against 7 to 56 on a lone shard, and each hedge reads five more nodes. New arrays must avoid slow nodes, and parity must rotate; neither is built.
2. **Nodes pay for messages, not for operations.** They used 84 cores at 52,500/s, 90 at 105,000/s and 95 at 195,000/s, since rounds and probes are constant. With 48 nodes per provider a node is in two shards' layouts, and a third of the nodes have data columns of both. Fewer, larger nodes, or a longer round delay, were not tried.
3. **Leadership moved back and forth.** There were 11 transfers in the run at 105,000/s and 40 in five minutes, many of them reversed within 1 to 20 s. Most logged no cause, and many were close to a failed write probe. On a lone shard a transfer delays requests by up to 1.3 s. [Traced later](slow-gateways.md#transfers-without-a-cause).
4. **The growth limit refused stores with the disks 34% full.** `GrowthLimit` multiplies this shard's growth at a provider by the number of shards, although a quarter of them have the smaller closing role there.
   It estimated 80% where 70% is right, and refused the last 0.2% of the load and then every create of `hospital`. **Not fixed.** The runs raised the limit in a patch that is not committed.
5. **Slow workers attracted jobs.** A worker with 30 to 50% steal missed the poll timeout of 300 ms, lost all its jobs, and was then the least loaded one: 265 times in 100 s. See the next table. A worker's one tunnel thread carried 450 to 550 MB/s, so 28 workers of 2 cores would probably do better.
   Jobs that a slow node delays still count as late, and are repeated on another worker: 11 a second in the load, and 1.6 at 105,000/s.
6. **The generator's load phase runs at the rate of the slowest shard,** because each refusal lowers its concurrency: 39,000 records/s. A patch that retried refused records last gave 63,000, but left 4 million for the end, and would send all records during an outage. It is not committed.

Each of these variants ran for 22 s of the load, once. Steps are 2.57 per record.

| Choice of a job's host | Steps/s | Abandoned jobs/s |
| --- | --- | --- |
| The fewest pending slots, and a timeout of 300 ms | 167,000 | 21 |
| Pending slots times the polls' round trip; a silent host is suspended | 185,000 | 32 |
| The same with a timeout of 1 s | 192,000 | 6 |
| The second row, with gateways as equal hosts | 218,000 | 8 |
| The third row, with gateways as equal hosts | 213,000 | 4 |

0357af7b has the second row, with a timeout of 16 round trips, from 0.3 to 1 s. That timeout was not measured by itself. Gateways stay a fallback, since jobs on a leader's link raise its p99.
