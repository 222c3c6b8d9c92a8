# Measurements before the new write path

## Findings

1. **The disk limits today's path, and the CPU does not.** On tmpfs it serves 66,000 `hospital` operations/s with a p99
   of 16 / 20 ms (fetch / store). On a disk whose syncs slowed to 20–26 ms, it failed at 40,000/s.
2. **Two thirds of the CPU time at 40,000/s do not depend on the load.** They go with the number of rounds and messages.
3. **`data_pieces=4` runs out of shard thread**, which does all the coding. Its disks and nodes keep up.
4. **The log's message shape** writes about 30% fewer bytes than today's at 40,000/s, answers a fetch 3 ms sooner, and saturates about
   30% higher on tmpfs. It takes at least a quarter more CPU time, much of it for 16 gets per read round.
5. **The simpler alternative** writes the fewest bytes (8.5 KB per operation at 40,000/s), and has the highest median latency.

## Method

Commit `f5ef5c0` with throwaway changes, on otherwise idle 32-vCPU machines (AMD EPYC), three of them in turn. Three
gateways with three shards, HTTP/2, `hospital`, 120,000 records and `--cache-mib 3`, unless stated. Each run had a new
cluster, which 1,024 clients warmed up for 20 to 25 s. CPU time by thread is from `/proc`, hop times are from
`System.nanoTime()` in histograms with 10% buckets, and shares of the shard thread are from JFR. No answer was wrong.

**These are not benchmark results.** Windows last 5 to 15 s instead of 120, most runs have 120,000 records instead of
300,000, not all are in steady state, and many use tmpfs, where a sync costs nothing. Only the comparison on tmpfs has
three alternating runs. Steal was at most 0.5 cores unless stated. The disk's speed changed within runs: the mean
sync took 1.2 to 26 ms. So rows on the disk show bytes and mechanisms, and cannot rank latencies. Runs on
300,000 records had `--cache-mib 7` and no warm-up. Two more windows with 1,024 clients on the disk are void for steal: 38,696/s
with `data_pieces=4`, and 50,048/s with the log shape.

## Today's CPU time

Cores, summed over all processes, on the disk. Each column is one window.

| Threads | 20,000/s | 40,000/s | 40,000/s, `data_pieces=4` |
| --- | --- | --- | --- |
| Gateway: HTTP | 2.07 | 2.59 | 2.38 |
| Gateway: shard (the busiest one's utilization) | 1.26 (41%) | 1.64 (53%) | 2.19 (72%) |
| Gateway: connections to providers | 1.15 | 1.45 | 1.62 |
| Gateway: Raft | 1.20 | 1.14 | 1.07 |
| Gateway: JIT and GC | 0.58 | 0.60 | 0.49 |
| Provider: network | 1.84 | 2.11 | 3.05 |
| Provider: writer | 1.44 | 1.83 | 2.23 |
| Provider: readers | 0.41 | 0.48 | 1.33 |
| All node threads | 10.3 | 12.3 | 15.1 |

An additional operation costs 100 µs, on top of about 8 cores for 460 to 480 rounds a second. At 3,000/s the nodes still
take 6.4 cores. The kernel has 37% of the time at 40,000/s. JFR's 980 samples of one shard thread were 33% in
`crypto`, 18% in `directory`, 6% in the relocation pool and 5% in the cache.

## A store's latency

Mean / p99 in ms, for stores of one page (all stores in the log shape). Each column is one window.

| Hop | Today, tmpfs, 40,000/s | Today, disk, 20,000/s | Today, slow disk, 40,000/s (300,000 records) | Log shape, tmpfs, 40,000/s | Log shape, disk, 40,000/s |
| --- | --- | --- | --- | --- | --- |
| Queue to the shard thread | 0.1 / 1.0 | 0.1 / 0.8 | 0.5 / 8 | 0.0 / 0.4 | 0.0 / 0.4 |
| Wait for a round or batch | 3.0 / 5.7 | 4.6 / 10 | 454 / 972 | 1.6 / 3.2 | 1.6 / 3.2 |
| Pack, seal and send | 0.7 / 1.5 | 0.6 / 1.5 | 4.5 / 8 | in the next row | in the next row |
| Wait for the quorums | 2.0 / 3.5 | 7.9 / 26 | 133 / 212 | 1.5 / 5.7 | 2.6 / 11 |
| Wait to be proposed | 0.0 / 0.1 | 0.1 / 1.5 | 11 / 56 | 1.8 / 3.2 | 1.4 / 3.2 |
| Raft commit and apply | 1.6 / 3.9 | 5.0 / 15 | 38 / 82 | 1.5 / 5.1 | 2.7 / 7.5 |
| Mean at the client | 9.6 | 20.5 | 670 | 8.3 | 10.3 |
| *One put's round trip* | 1.4 / 3.5 | 6.6 / 24 | 107 / 212 | 0.9 / 4.3 | 2.2 / 9.1 |
| *One provider sync* | 0 | 2.6 / 9.1 | 26 / 67 | 0 | 1.2 / 4.3 |

HTTP, TLS, the audit log and the generator add about 2 ms, by subtraction. A put takes about two syncs, presumably
because it first waits for the one in progress. The Raft log shares the disk, and slows with it.

## Why `data_pieces=4` collapses

| Run | Offered/s | Fetch / store p99 ms | Busiest shard thread | Wait for that thread, mean ms | Put, mean ms |
| --- | --- | --- | --- | --- | --- |
| tmpfs | 40,000 | 16 / 19 | 75% | 0.3 | 0.9 |
| tmpfs | 50,000 | 23 / 27 | 82% | | |
| tmpfs | 66,000 | 43 / 55 | 95% | 1.1 | 1.0 |
| tmpfs, three copies | 66,000 | 16 / 19–20 | 63–66% | | |
| Disk, warm, two runs | 40,000 | 34–37 / 44–49 | 72–75% | 0.5 (one run) | 3.3 (one run) |
| Disk, 300,000 records, straight after the load, three runs | 40,000 | 396–637 / 735–failed | 71–74% | 7–11 | 4.4–5.2 |
| The same, the next 8 s, two runs | 40,000 | 43–106 / 57–123 | 72% | 0.5–0.8 | 3.6–4.4 |
| Three copies, straight after the load, two runs | 40,000 | 599–failed / failed | 40–44% | 2–3 | 85–100 |

"Failed" means that over 1% of the requests did. A warm cluster did not collapse at 40,000/s, but had little reserve:
encoding takes 0.40 cores and decoding 0.28, both on the three shard threads, and `ReedSolomonCode` had 34% of
1,255 samples of one at 50,000/s. With 1,024 clients on tmpfs it saturates at 60,000/s, against 78,000 to 87,000.

The collapse appeared in all three runs that followed the load directly. Syncs took 2 ms then, but requests waited up to
130 ms (p99) for the shard thread, and the JIT compilers used about 3 cores. The likely cause is that uncompiled read code takes
the thread's last quarter, and the backlog then drains slowly; utilization was not sampled by second. Three copies failed
in the same test for another reason: the disk took only 370 to 470 MB/s.

The 24 nodes, with their puts, gets and syncs, are not the cause. They cost 1.8 times the providers' CPU time on tmpfs, but a
put is no slower. Reading only data pieces cut decoding to 0.07 cores and the thread from 75% to 70%, with the same p99.

## The message shapes

A throwaway leader answered from a hash map, and sent real messages to real provider nodes. It sealed, padded and authenticated
dummy pages with the production ciphers, and read random stored shares. A fetch counted as a miss with probability 0.2.
Raft and the backup were real, with a rejected `Relocate` command for each write and two for each page (one for a log page). It
deleted its oldest extents beyond 90,000 slots per shard. It had no directory updates, pool, cache, hedges or retries.

| Shape | What each shard sent |
| --- | --- |
| Control | Today's round, every 6 ms: 1.5 + 0.245 pages per operation (at least 8) of 4,608 bytes, as 4 gets and 12 puts, then one entry. |
| Simple | The same pages, but all four shares' worth as one 4+2 stripe to one provider, coded on a worker. The entry waits for 5 of 6 puts and for up to 16 gets. |
| Log | Pages of 3,072 bytes. Every 3 ms, a batch of at least 2 pages to three nodes of one provider (2 must sync); pads for each 256 pages striped to the other three. Every 3 ms, an entry and 4 probes. Every 6 ms, a read round with 1.22 pages per miss and decoys up to 12 (at least 8 pages), as up to 16 gets. Sweep reads of 0.4 times that, 64 at a time. Every page read is flushed, 256 at a time, as 24 puts with parity and SHA-256, on workers and on connections of their own. The read counts follow the design's cost model. |

Three alternating runs on tmpfs, and one of the control. Today's path and the control have three nodes per provider, the others six.

| | Today | Control | Log | Simple |
| --- | --- | --- | --- | --- |
| Fetch / store p50 ms at 40,000/s | 8.5–8.8 / 9.4–9.9 | 9.2 / 9.1 | 5.3–5.5 / 8.0–8.2 | 10.5–11.2 / 10.4–11.1 |
| p99 at 20,000/s | 14 / 16–17 | 12 / 12 | 10–11 / 12–13 | 14–15 / 14–15 |
| p99 at 40,000/s | 14 / 16–17 | 14 / 14 | 12–13 / 14–15 | 17–18 / 17–18 |
| p99 at 66,000/s | 16 / 19–20 | 16 / 16 | 14–19 / 17–22 | 19–20 / 19–20 |
| 1,024 clients, thousand/s | 78, 87, 85 | 88 | 96, 110, 115 | 72, 72, 76 |
| Node CPU µs/op at 20,000/s | 431–454 | 341 | 534–604 | 447–544 |
| Node CPU µs/op at 40,000/s | 260–282 | 236 | 329–354 | 291–325 |
| Busiest shard thread at 40,000/s | 47–51% | 32% | 24–27% | 19–21% |

The control shows what the throwaway omits: 9 to 16% of the CPU time at 40,000/s, 21 to 25% at 20,000/s, 0.55 cores of the shard
threads, and 2 to 5 ms of the store p99. Expect a real build to add as much to the last two columns.

On the disk, with the mean sync in brackets. Bytes are the device's, so they include the Raft and audit logs.

| | Today | Log | Simple |
| --- | --- | --- | --- |
| KB/op at 3,000, 20,000 and 40,000/s | 74, 17–19, 14–16 | 52, 15, 10.4–11 | 51, 10.6, 8.5 |
| p99 ms at 20,000/s | 16 / 23; 28 / 48 (2.6) | 16 / 22 (1.2; steal 0.8) | 29 / 29 (3.6) |
| p99 ms at 40,000/s | 30 / 39; 189 / 455 (2.1) | 15 / 20; 16 / 21 (1.2); 240 / 326 (6.5; steal 1.7, void) | 42 / 42 (3.6) |
| p99 ms at 66,000/s | not run | failed (steal 1.8, void) | 186 / 186 |

The log's two good windows at 40,000/s, and its disk column under [a store's latency](#a-stores-latency), are from one
cluster with three more, nearly idle nodes per provider. The control on the disk met a slow period (syncs of 5 to 6 ms): its p99 was 600 ms at 20,000/s, and it failed at 40,000/s.

Variations of the log shape, on one cluster on tmpfs at 40,000/s, 5 s each:

| Change | Fetch p50 / p99 | Store p50 / p99 | Gateway + provider µs/op |
| --- | --- | --- | --- |
| None, first and last window | 5.3 / 12, 5.2 / 11 | 7.9 / 14, 7.8 / 13 | 194 + 134, 175 + 125 |
| A round reads one node per provider | 5.1 / 11 | 7.8 / 13 | 176 + 98 |
| Read rounds every 12 ms | 5.2 / 17 | 7.8 / 13 | 168 + 107 |
| Batches and entries every 6 ms | 7.2 / 13 | 12.8 / 18 | 160 + 118 |
| Batches and entries every 1.5 ms | 4.2 / 12 | 5.5 / 12 | 231 + 154 |
| No separate connections for bulk | 5.2 / 11 | 7.8 / 13 | 179 + 122 |
| Flushes of 64 slots | 5.2 / 12 | 7.8 / 13 | 184 + 134 |
| Parity not computed | 5.1 / 12 | 7.7 / 13 | 169 + 127 |

Such variations on the disk, also one with the log on three nodes of its own, were inconclusive: the store p99 moved
between 20 and 154 ms with no relation to the setting, and skipping the parity gave the worst.

## What follows for the design

- **Keep coding off the shard thread, and decode only for a hedge.** Whole shares in stripes need no decoding. At 40,000/s the
  workers spent 0.5 cores on parity (about 400 MB/s per core), 0.27 on sealing and 0.22 on digests.
- **Count gets.** Twelve more per round cost the providers about 30 µs per operation, or 200 µs per get. The fixed cost is
  the log shape's weakness: at 3,000/s it took 9 cores and today's path 6.4. Let the intervals grow at low load.
- **A store waits for two schedules.** Halving both from 3 ms saved 2.3 ms and cost 60 to 85 µs per operation. Waiting for
  the next entry takes 1.4 to 2 ms, so try proposing as soon as a batch is durable.
- **The log does not escape a slow disk on one machine.** When syncs took 6.5 ms, its put took 35 ms, and Raft 47 ms, so cache
  hits waited too. 66,000/s at 9 KB is 600 MB/s, more than this disk gave at times. Bytes and the pacing of flushes decide the result.
- **The simpler alternative is not faster.** It saves 2 to 2.5 KB per operation at 40,000/s against the log, but every
  request waits for the round's coding and 5 of 6 puts, and it keeps the leak.

## Not measured

Separate machines or any network delay; `uniform` and `load`; 8+2; separate files and writer priority for the log at a
provider; paced flushes; the shuffle pool's CPU time and memory; faults; stored bytes; leakage; and whether the original
report of the collapse had the same conditions as the runs that reproduce it here.
