# Scaling out

[paged-engine.md](paged-engine.md#scaling-and-sizing) has the machines and the latest figures. This page has every run, what
changed because of them, and what was not run. Every figure here is one run, and most are
20 to 30 s long. Latencies are the fetch / store p99 in ms.

## First attempt: 12 million records

With 8-core gateways and 2-core providers, `hospital` saturated at 14,099, 24,869, 49,550 and 117,307
operations/s on 48, 96, 192 and 384 cores. The largest served 64,000/s at 117 / 139, and no run with a
3 ms round trip met 50 ms. The two single-threaded processes that carry a virtual machine's network
were at 60 to 87% on the gateways, so the guess was that bytes were the limit.

### The round floor filled the gateways' links

The first run, with 2 shards per gateway and 4 ms rounds, wrote 0.91 pages per operation and read
0.58 as cover, even at saturation. The floor alone is 110 MB/s per shard at that delay, and each
gateway sent 200 MB/s.

The guess was that overlapping rounds stay small on a congested link, so a scratch build delayed a
round by one more round delay for each round in flight. Meanwhile the defaults had become one shard
per gateway and 6 ms. Eight clusters of 48 cores then ran side by side, for 12 s at each load:

| Variant | Operations/s, 400 clients | 2,500 clients | Pages written per operation, 2,500 clients |
| --- | --- | --- | --- |
| Defaults, two clusters | 23,072 and 15,313 | 18,810 and 20,568 | 0.33 and 0.31 |
| Delay from the second round in flight, two clusters | 8,414 and 9,212 | 26,473 and 23,695 | 0.30 and 0.30 |
| Delay from the first, two clusters | 10,520 and 16,648 | 27,635 and 23,387 | 0.33 and 0.34 |
| The same with 2 shards per gateway | 15,625 | 15,622 | 0.35 |
| The same with seeded shares | 8,573 | 28,908 | 0.29 |

The delay did better at 2,500 clients and worse at 400, and saved no pages. The clusters' heaps were
probably at different stages of growth (see below), so the rates prove little. It was dropped.

### Random placement multiplies requests

Each extent used to get three random nodes of a provider. A round of 16 reads then needs 4 `Get`
requests with 3 nodes per provider, 14 with 6, 26 with 12 and 39 with 24. With each shard on its own
arc of a ring, and as many shards as nodes per provider, it needs 4 at every size. These counts come
from a model of the replica choice; the two placements were not timed against each other. All runs
by size used the ring. Disk use at 12 million records was 8.1 to 9.3 GiB per node, 8.4 on average.

The cost: a shard's arc is at the same position in every provider, so two providers that collude
can match their shards. The times of the rounds already tell them that.

### Heap growth took most of the shard thread

While loading, a shard thread spent 5.2 of 7.4 CPU seconds in the kernel, with 233,000 page faults,
or 22 µs each. ZGC grew the heap to its 19 GB limit over about three minutes, and whichever thread
first touched a page paid for it. The runs at 48, 96 and 192 cores were all in that period, which is
probably why the later run with a 10 ms round trip had a lower p99 than the first with 3 ms. The
package now fixes and touches each node's heap at start.

### 9 gateways and 108 provider nodes

A functional run put 3 gateways on each of 3 machines and 9 nodes on each of 12 machines with 2 vCPUs.
The cluster was healthy after 86 s, and the history check passed on 35,028 calls. The four exact
leakage checks for a run with faults passed. The two that assume no faults did not: 83,376 of 1.8
million labels were written, and 44,362 of 522,000 read, in more than one round. Its logs are gone.
[unlinkability.md](unlinkability.md#labels-in-two-rounds) reproduces both kinds: the checker of that time
took a replica's copy that arrived 5 s late for a second round, and a new leader reads pages again.

The run was later repeated on one machine, where every repeat could be traced. No label was written
twice. All 15,899 labels that were read twice were read first by a shard's old leader and then by its new
one: 1,539 and 3,832 after the two kills, and 5,116 and 5,412 when the restarted gateways took their shards
back. Nothing broke, but 117 JVMs on 16 cores loaded only 695 records/s, and over a quarter of their CPU
time went to the JIT compilers.

## Second attempt: wake-ups, not bytes

The guess was wrong. A 4-core machine sent 640 MB/s to 12 peers, and a message cost it about 200 µs
whether it had 100 bytes or 74 KB. A 4-core gateway at 3,300 operations/s made 28,000 context switches
a second, and its threads waited in the run queue twice as long as they ran. It was 60% busy at 1,700
operations/s and 71% at 5,900. So the fixed cost of a round dominates, and Raft's threads alone took a
quarter of the JVM's time.

The disks were not the limit. A synced 64 KiB write took 0.55 ms when appending and 0.17 ms when
overwriting, and an uncached read 0.1 ms.

### Machine shapes

24 gateway cores, 24 providers of 1 core, 600,000 records, 2,000 clients:

| Gateways | Operations/s | Pages written per operation | Limit |
| --- | --- | --- | --- |
| 12 × 2 cores | 13,368 | 0.89 | CPU, and the cover traffic of 12 shards |
| 6 × 4 cores | 35,386 | 0.39 | Run queues: 78 / 102 at 16,000/s with 14 ms rounds |
| 3 × 8 cores | 14,805, with 46% steal time on one | 0.41 | The tunnel: 44 / 63 at 16,000/s, but 85% busy at 22,000/s |

All later runs used 6 cores. Two shards per gateway were not tried again, since they double the rounds.

### Options

Five clusters of 3 gateways and 20 providers ran side by side, at 16,000 operations/s over HTTP/2.
Steal time moved the latency more than most options did, so it is listed, for the worst gateway. CPU is
µs per operation on the whole machines.

| Option | Steal | Gateway CPU | Provider CPU | Latency | Kept |
| --- | --- | --- | --- | --- | --- |
| 6 ms rounds | 14% | 556 | 483 | 43 / 59 | as the minimum |
| 10 ms rounds: the reference for the next five rows | 9%, generator 40% | 486 | 467 | 69 / 89 | |
| HTTP/1.1 | 8% | 552 | 503 | 68 / 90 | both work |
| One HTTP and one storage thread | 6% | 485 | 517 | 39 / 57 | no |
| G1 | 37% | 533 | 481 | 185 / 250 | no |
| `forward_writes = 1` | 3% | 428 | 620 | 31 / 60 | no |
| `SCHED_BATCH` | 4% | 502 | 463 | 29 / 41 | yes |
| Routing key, `SCHED_BATCH`, 10 ms rounds, on a later build | 10% | 518 | 534 | 42 / 64 | yes |
| Then adaptive delay and early relocation, two clusters | 13%, 5% | 472, 488 | 483, 499 | 35 / 51, 28 / 39 | yes |
| Then G1 | 4% | 475 | 493 | 33 / 45 | no |
| Then G1 and `data_pieces = 2` | 4% | 538 | 456 | 40 / 54 | no |

- **`SCHED_BATCH`** was also switched on and off in six running gateways. Stores over 50 ms went from
  3.5% to 2.1% and back to 4.4%, and each gateway was at its lowest with it.
- **G1** saved no CPU here. With 5 million directory entries it paused 10 to 20 ms every second.
- **The round delay** follows the commit time up to twice the setting, and settled at 8 to 12 ms.
- **Early relocation.** The store p99 was 12 to 20 ms above the fetch p99. About 1% of records have
  three or more fragments, and a round under 16 pages takes one of each. A busy round now grows with
  relocations that would be written a little later anyway, so a record still supplies at most an eighth.
  That costs 5% more pages at 3,300 operations/s per shard (0.360 to 0.379, in virtual time). It was not
  timed apart from the adaptive delay, and a gap of 11 to 16 ms remains.

### A routing key for clients

A client learned an id's shard only from an earlier response, so with 32 gateways 97% of first requests
were forwarded. An unkeyed hash would tell providers which shard holds an id. So the tag's 32 shard bits
now have their own key, which goes only to credentials that could learn any id's shard by fetching it.
The other 64 bits stay secret. Three gateways could not show its gain, and no larger cluster ran without it.

### Background traffic

Each gateway sent 10 heartbeats a second on 6 links to every other one and polled each 10 times. Each
shard listed all nodes at once every 2 s, probed them every second, and counted nodes × extents five
times a second for its status. These are now spread out and bounded. The build with that change also
had the generator on ZGC, so the gain below belongs to both.

| Cores | Saturation before, after | Offered/s | Latency before, after |
| --- | --- | --- | --- |
| 48 | 40,269, 41,490 | 13,126 | 58 / 99, 40 / 55 |
| 96 | 85,079, 84,273 | 26,252 | 45 / 65, 36 / 51 |
| 192 | 149,796, 158,226 | 52,504 | 45 / 66, 43 / 56 |

### Throughput by size

Before `bd5fb10`, with 0.6 to 2.4 million records in 4 to 16 shards, on 4 + 24 to 16 + 96 gateways and provider nodes,
and a round trip of 2 to 3 ms. Saturation is closed loop, with 500 `hospital` or 250 `uniform` clients per gateway. The
latencies are the worst generator's at 3,282 `hospital` operations/s per gateway. The table above has `hospital`'s
saturation, and the latency with no added delay.

| Cores | 48 | 96 | 192 |
| --- | --- | --- | --- |
| `uniform` at saturation, operations/s | 14,565 | 32,009 | 62,614 |
| Failed requests at saturation, `hospital` and `uniform` | 0 | 0 | 15,041 and 183 |
| p99 with a 10 ms round trip to the providers | 45 / 58 | 48 / 65 | 65 / 82 |
| p99 with 30 ms | 67 / 85 | 80 / 92 | 74 / 93 |

At 192 cores, throughput per core is 95% of that at 48 for `hospital`, and 107% for `uniform`. At 384
cores and 210,000/s it is 62%: the slowest gateways refuse requests while the average one is 59% busy.

### Fan-out against forwarding

| Cores | Design | Saturation | Gateway CPU | Provider CPU | Latency at the rate above |
| --- | --- | --- | --- | --- | --- |
| 96 | Fan-out | 84,273 | 338 | 346 | 36 / 51 |
| 96 | Forwarding | 68,921 | 370 | 472 | 41 / 68 |
| 192 | Fan-out | 158,226 | 346 | 371 | 43 / 56 |
| 192 | Forwarding | 133,862 | 399 | 480 | 48 / 87 |

Forwarding cut a gateway's bytes from 23 to 9 KB per operation, but not its messages, and it nearly
doubled the providers'. Fan-out served 18 to 22% more, and stays the default.

### Leakage checks on a cluster's logs

The first check of a 48-core run's logs failed: 21 labels were "written in different requests". The copy
had dropped each log's last line, and all 21 were in the three requests that it had cut. With each log's
last request removed whole, all six checks passed.

## The rehearsal and its prediction

One eighth of the full cluster held 7.5 million records, so each machine had its full volume. Uncached
reads cost the providers 10 to 20% more CPU. It loaded 29,895 records/s and saturated at 42,578
`hospital` and 14,061 `uniform` operations/s. Times eight, it predicted:

| Measure | Predicted | Measured |
| --- | --- | --- |
| Load | 239,000/s | about 130,000/s, until some generators had finished |
| `hospital` at 105,000/s | 46 / 59 to 58 / 87 | 56 / 81 |
| `hospital` at 210,000/s | 71 / 96, no error | 205,411/s served, 0.7% failed |
| Loss of a gateway | requests wait up to 6 s | about 3 s, then its successor was overloaded |

So the 50 ms limit was not expected to hold. The rehearsal missed that the slowest of 32 hosts is much
slower than the slowest of 4. It also showed repair saturating a lost node's four ring neighbors, with
only five possible targets. A shard now runs two repairs at most from the same sources; that limit was
not timed against the old code. Wider placement would spread repair, at more requests per round.

## The full-size run

32 gateways, 192 provider nodes and 20 generators with 10,240 connections, in steady state. Three
provider machines had already been lost and repaired. The providers held 4.4 TB, or 35 bytes per live
byte. The build is from before `bd5fb10`. The 32 gateways were those of 40 with the least steal time, and three more were
replaced for it later. Steal time still reached 36%. Each generator ran:

```sh
vadelma bench --records 60000000 --partition-count 20 --partition INDEX --reuse --allow-missing \
  --http2 --connections 500 --threads 2 --limit-ms 50 --rate RATE
```

| Workload | Offered/s | Seconds | Served/s | Failed | Fetch p50 / p99 ms | Store p50 / p99 ms | Hit rate |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `hospital` | 105,000 | 120 | 104,902 | 0 | 20 / 56 | 28 / 81 | 0.72 |
| `hospital` | 210,000 | 120 | 205,411 | 170,553 | 39 / 264 | 79 / refused | 0.74 |
| `uniform` | 19,000 | 25 | 18,939 | 0 | 19 / 56 | 23 / 60 | 0.05 |
| `uniform` | 38,000 | 25 | 37,872 | 0 | 23 / 71 | 27 / 75 | 0.05 |
| `uniform` | 57,000 | 25 | 56,808 | 0 | 30 / 104 | 36 / 122 | 0.05 |
| `uniform` | 76,000 | 25 | 74,983 | 2 | 42 / 641 | 52 / 272 | 0.05 |
| `uniform` | 99,750 | 25 | 90,213 | 102,416 | 152 / refused | 161 / 436 | 0.05 |

The `uniform` rows are only indicative. They ran on 19 generators during a repair, while the store still
grew slowly. They lacked `--allow-missing` after an interrupted run, and reported 9 absent records; see
[below](#what-went-wrong-at-full-size).

| Per operation, gateways + providers | `hospital`, 105,000/s | `hospital`, 210,000/s | `uniform`, 76,000/s |
| --- | --- | --- | --- |
| CPU µs, whole machines | 893 + 873 | 547 + 576 | 1,280 + 1,614 |
| CPU µs, JVMs | 469 + 407 | 280 + 275 | 656 + 763 |
| KB sent | 28 + 8 | 27 + 8 | 67 + 26 |
| KB written to disk | 1 + 37 | 1 + 33 | 2 + 69 |

### Faults at 60 million records

`hospital` at 105,000/s, with clients that do not retry. The last four faults came during the repair, and
one more provider machine failed by itself. Latencies are for fetches / stores.

| Fault | Goal | Result |
| --- | --- | --- |
| A gateway joins with an empty disk, while all caches are cold | | 67,906 failed requests in 120 s. |
| Every provider node pauses for 200 ms, 1% of the time | p99.9 of 100 ms | **Missed**: 126 / 346 ms, against 85 / 125 without pauses. 39 refusals. |
| One machine in each provider is destroyed | No error, p99 of 50 ms, three copies in 10 minutes | **Missed**: 73 unknown outcomes in the next 25 million requests, and a p99 of up to 85 / 142 ms. The backlog fell from 5,356 extents to 715 in 10 minutes, and was 428 when the run ended. |
| A provider node with 23 GB is killed and restarted | Serving in 60 s | Met: 53 s, and no error. |
| A gateway is killed and restarted | Serving in 60 s | Met: it answered within 18 s and led its shard within 33 s. 40,666 requests failed meanwhile. |
| A provider is cut off for 30 s | Only refusals, full rate in 10 s | Full rate within 4 s of its return, and the last refusal after 10 s. Beside 3.2 million refusals, 376 writes had an unknown outcome. |
| A gateway machine is destroyed | A stall of 2 s, p99 of 50 ms in 15 s | **Missed**: 861 requests failed in the first 3 s. Later 0.5 to 1% of all requests were refused, and the p99 stayed at 170 to 680 ms. |

These runs had no wrong answer. The history check passed on 538,747 calls beside the last six faults. A
read-back of 1.2 million records found no wrong one; it accepted the absence of a record that the run had
not written. The directory ended with 59,999,961 records, after generators had been killed between deleting
records and creating them again. All six exact leakage checks passed on the request logs of a separate
48-core run with 559,347 labels.

## What went wrong at full size

- **The load phase made a retry storm.** 20,000 closed-loop clients all ended up at the slowest shard,
  which got 75,000 requests/s and stored 2,800. With the client's own retries it was worse: 700 per shard.
  Refused bodies filled the tunnel that the providers' replies also use. The load phase now backs off.
- **The mixed workloads made another.** A refused creation of a deleted record went back into the queue
  that each store polls first. After a gateway machine was lost, its successor got 3,800 stores/s instead
  of 1,400, and 3% of all requests were refused in two later runs at 105,000/s. Those runs were stopped
  for the fix, so that series has no final report or count of wrong answers. At 40,000/s one generator had 45 / 67.
- **Four runs are void.** A script left an earlier generator running on one partition. The two reported
  each other's writes as 12,956 wrong answers; the other 18 generators whose reports were collected had none.
- **The `uniform` runs reported 9 absent records**, which by the rules voids them too. They followed
  killed generators without `--allow-missing`. The directory then had 69 records fewer than 60 million,
  of which those runs were expected to meet 6.
- **Machines were lost without any injected fault**: four provider nodes, a gateway and a generator.
  The first three nodes were repaired 8 minutes after the third was lost. The gateway came back on
  an empty disk, as did three that were replaced for their steal time.

## Records shrink under the benchmark

The mean record size of a 600,000-record store fell by 9% in ten minutes, which looked like an error in
the directory's accounting. On a local cluster of 40,000 records it went from 2,041 to 1,797 bytes in 45 s,
and back to 2,116 with `--no-conditional`. The cause was the generator's choice of
records for conditional stores; [load-generator.md](load-generator.md) has the fix. At 60 million records the
mean stayed above 2,060.

## Two slices after the fixes

The budget allowed no second full-size run, so the fixes ran on an eighth of it, with a standby gateway.
Full-size nodes have no room for the copies of a lost one when a provider has only six, and more nodes would
have lowered the load on each. So the slices kept 24 nodes and held fewer records.

The first ran `c734483` with 3 million records at 13,126 operations/s:

| Phase | Result |
| --- | --- |
| No fault, two periods of 30 s | 43 / 54 and 42 / 50. The median was 22 / 30, with rounds 11 ms apart. |
| Pauses, 60 s | p99.9 of 63 / 72 |
| A provider cut off | Only refusals, and full rate 2 s after its return |
| Restarts | The gateway led after 18 s, and the node was in service after 11 s. |
| Four provider machines destroyed | No error, and three copies after 253 s, but 91 / 84 while they copied. The other nodes were 70% busy, with 11% steal time. |
| A gateway machine destroyed | A stall of 1.1 s, and 42 / 44 in the 28 s that began about 15 s later. 1,663 requests that had been sent to it failed only at the client's 10 s timeout. |

- **Steady state came much later than the generator said.** Stored slots grew by under 2% in 10 s at 1.03
  per record, and stopped only 500 s later at 1.33. `--until-steady` now looks at 60 s.
- **A read-back is slow**: 7,200 records/s, since every fetch rewrites a page. That set the size of the
  second slice.

The second ran `5037efc`; its main runs are [below](#the-second-slices-runs). Its client fails the
requests to a silent gateway within 2 s.

- **105,000/s was the wrong guess** for the highest rate within 50 ms. The first slice had reached 42 / 50,
  but the second had 49 / 62 to 56 / 74, in the order of the gateways' mean steal time: 5, 7 and 9%, against 4%.
  The code had changed too, and the two causes were not separated. Half the rate got only 120 s.
- **The load** ran at 20,933 records/s. Four minutes of `uniform` with 1,200 clients then served 13,973, 11,279,
  10,303 and 9,163/s as the sweep began, and two fetches got no response. `hospital` saturated near 32,000/s. The
  earlier code had reached 42,578 with full disks, on other hosts.
- **Trials of `uniform`**, 20 s each, just before steady state: 71 / 78 at 6,000/s, 61 / 71 at 4,000, 49 / 55 at
  2,400 and 48 / 52 at 1,200.
- **The three runs at one rate** shared a generator process, and so a working set. A new generator's first
  30 s had a p99 of over a second, and served as warm-up.
- **The standby lost the election** after the gateway was killed, so that shard changed leader three times in 12 s.
- **The destroyed gateway** was chosen during the run: it had the most steal time, and had nearly finished its repairs.
- **The read-back** ran at 6,500 records/s with 1,800 clients, and saturated the provider that had four nodes
  left. It repeated 2,951 requests: about 2,340 refusals for overload, 600 connections to the destroyed gateway,
  and 6 fetches that a running gateway had not answered after 10 s. Those 6 were not traced.
- **The machine that failed by itself** took its statistics with it. Provider costs are those of the other 23, times 24/23.

### The second slice's runs

4 shards on 5 gateways and 24 provider nodes, 54 cores in all, with 3.75 million records and a round trip of 3 ms. The
machines were used as they came, without selection. Later commits added a MAC to each share, keep up to an eighth more
disk space for reuse, and make stores wait for a late provider that has spare nodes, which adds about 2 ms to the p99.9
under pauses in virtual time.

Each row is 120 s without an error. The first row joins four runs of 30 s. CPU time is that of the whole
machines, for gateways + providers, and steal time is the worst gateway's.

| Workload | Served/s | At full size | p50 | p99 | Hit rate | CPU µs/op | Network KB/op | Disk writes KB/op | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hospital` | 6,553 | 52,500 | 21 / 26 | **39 / 47** | 0.72 | 1,424 + 1,378 | 49 | 48 | 8% |
| `hospital` | 13,119 | 105,000 | 25 / 33 | 49 / 62 | 0.76 | 834 + 784 | 35 | 31 | 11% |
| `hospital` | 13,125 | 105,000 | 29 / 39 | 56 / 74 | 0.76 | 841 + 801 | 35 | 34 | 15% |
| `hospital` | 13,070 | 105,000 | 26 / 35 | 54 / 70 | 0.76 | 852 + 803 | 36 | 33 | 12% |
| `hospital` | 26,235 | 210,000 | 35 / 49 | 105 / 148 | 0.77 | 510 + 506 | 30 | 24 | 11% |
| `uniform` | 1,992 | 16,000 | 22 / 25 | **45 / 46** | 0.04 | 4,201 + 4,439 | 146 | 149 | 6% |
| `uniform` | 2,003 | 16,000 | 22 / 26 | 48 / 51 | 0.04 | 4,177 + 4,371 | 143 | 145 | 11% |
| `uniform` | 1,998 | 16,000 | 22 / 25 | **47 / 48** | 0.04 | 4,155 + 4,481 | 142 | 167 | 10% |

In a closed loop, `uniform` fell from 14,000/s after the load to 9,200/s near steady state. Its goal of
105,000/s at full size is 13,126/s here, so it is **missed** at any latency.

### The second slice's faults

`hospital` at 13,126/s, one run of each fault, in this order. Another provider machine failed by itself 77 s
into the pauses, so **every later fault came during a repair**, and one provider ended with four nodes of six.

| Fault | Goal | Result |
| --- | --- | --- |
| Every provider node pauses for 200 ms, 1% of the time, for 120 s | p99.9 of 100 ms | **Missed**: 87 / 109, with no error. The three runs without pauses had 67 to 82 / 85 to 107. |
| A provider is cut off for 30 s | Only refusals, full rate in 10 s | Met: all 402,639 failures were refusals, and the rate was full 3 s after its return. |
| A gateway is killed and restarted | Serving in 60 s | Met: it led its shard after 12 s. 1,909 requests failed. |
| A provider node with 12 GB is killed and restarted | Serving in 60 s | Met: 6 s, and no error. |
| One machine in each provider is destroyed | No error, p99 of 50 ms, three copies in 10 minutes | No error in 4.7 million requests, and three copies of the records after 441 s for these half-size nodes; the backup's were not counted. The p99 **missed**: 133 / 107. |
| A gateway machine is destroyed | A stall of 2 s, p99 of 50 ms in 15 s | Its shard stalled for 1.3 s, and 2,103 requests failed. The p99 was back at the repair's level after 2 s, which **missed** 50 ms. |

The history check passed on 115,958 calls beside these faults, and no run had a wrong answer. Last came a
[read-back](../docs/reference/benchmarking.md#checking-across-runs) of all 3.75 million records, which found **no lost store or
delete**: 3,746,597 had their exact version, 2,381 stayed deleted, and 1,022 had one of the states that
overlapping writes or unknown outcomes allow.

## Did the code lower the slice's saturation rate?

Probably not. One 32-core machine ran 4 gateways and 24 nodes on 16 of its cores, with a round trip of 3 to 4.5 ms, space
factor 2 and 150,000 records on tmpfs. One generator build drove both commits with 2,000 `hospital` clients, in three
alternating runs of 30 s:

| Commit | Operations/s | Gateway CPU µs/op | Provider CPU µs/op |
| --- | --- | --- | --- |
| bd5fb10 | 54,658, 57,235, 59,712 | 136–143 | 90–101 |
| c615001 | 57,836, 63,406, 64,509 | 122–135 | 82–94 |

That leaves the hosts, or their disks, as the cause of 32,000 against 42,578. The shares' MACs came later.

## 117 nodes on one machine

The repetition of the [functional run](#9-gateways-and-108-provider-nodes) used commit `99793f2`, on 16 cores and 38 GB of memory, with 100,000 records:

```sh
vadelma cluster start --dir DIR --gateways 9 --nodes-per-provider 27 --cache-mib 1 --request-log
export VADELMA_CLUSTER=DIR/cluster.json
vadelma bench --records 100000 --http2 --rate 3000 --duration 30
vadelma verify leakage --cluster DIR/cluster.json
vadelma verify faults --cluster DIR/cluster.json --seconds 100 &     # kill nodes meanwhile
vadelma bench --records 100000 --http2 --reuse --rate 2000 --duration 105
vadelma bench --records 100000 --http2 --reuse --load-only --read-back
vadelma verify leakage --cluster DIR/cluster.json --had-faults
```

The cluster was healthy after 75 s. It kept all 16 cores busy, with a median latency of 200 to 300 ms, so
this run checks function only. One gateway and one node of each provider were killed and restarted, and
then five others, which returned with empty disks.

| Check | Result |
| --- | --- |
| History | Passed on 11,661 calls. |
| Read-back of all records | No wrong answer: 99,581 had their exact version, 17 stayed deleted and 402 were [ambiguous](../docs/reference/benchmarking.md#checking-across-runs). |
| Leakage, before the faults | All six exact checks passed on 1.5 million labels. |
| Leakage, whole run | None of 3.8 million labels was written twice or seen at two providers, so none collided. The five checks that apply under faults passed. |
| Labels read twice | 15,899 of 3.4 million, all by a shard's new leader just after the four changes of leader. It [refills its pool](../docs/internals/architecture.md#a-fetch) that way. |

## Not run

- The present code, or the strict read-back, at full size.
- Leakage checks, and with them the check for label collisions, on the logs of the largest cluster.
- Any run on dedicated machines or a real network.
