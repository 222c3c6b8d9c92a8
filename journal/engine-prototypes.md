# Probes and a prototype before the oblivious engine

## Problem

The oblivious engine writes more bytes than [release 0.4.0](time-table-0.4.0.md), so its speed must come from its structure, which is hard to change later.
The questions were what the machines can carry, and which structure comes near that.

## Method

Apart from the rows of 0.4.0 (541274e7), **every figure here comes from a probe or prototype outside the product**, written and run by models.
The *skeleton* is a Java program with the new engine's traffic, and none of its rare paths or directory updates. So it is an upper bound.
Times are ms, and pairs are fetch / store. *Steal* is CPU time that the hypervisor withholds. The *tunnel* carries a virtual machine's network traffic.
Hosts vary fourfold within minutes, so counts are more reliable than times.

## The cluster's machines

| Measure | Result |
| --- | --- |
| Tunnel | **One thread per machine.** 0.9 ns per byte sent, 1.6 per byte received, 9 µs per packet. So many small gateways carry more than few large ones. |
| Most MB/s sent; received, by cores | 1: 290; 260. 2: 530; 490. 4: 740; 500. 8: 870; 530. One stream: 100 to 210. |
| Round trip, p50 / p99, beside the same machine's bulk traffic | None: 1.5 / 6. 150 MB/s: 2 / 15. 300 MB/s: 5 to 9 / 65. |
| Stalls | p50 1.8, p99 5 to 10, longest 69; mostly one vCPU at a time. **Busy polling makes them worse.** |
| Slow hosts | A gateway with over 2 cores of steal is still slow after 10, 60 and 300 s in 76, 59 and 41% of cases; a quiet one is slow in 1, 5 and 12%. The median episode lasts 20 s, and half of the slow time is in episodes of over 110 s. Among 19 gateways one was slow 99% of the time, and 11% of nodes are slow at any time. |
| Disk | A synced 4 KiB write has a p99 of 0.6 to 3.5. 200 to 460 MB/s. 23,000 to 83,000 random reads a second. |

| A bare gateway in C at 13,125/s: fan-out, then a synced quorum | p50 | p99: best / median / worst of nine |
| --- | --- | --- |
| Waits for 6 of 7 nodes of each provider: **the floor** | 17 | 24 / **48** / 59 |
| Waits for all 7 | 39 | 200 / **256** / 358 |
| 6 of 7, beside 150 MB/s of bulk: in bursts; paced; from other machines | 27; 26; 22 | medians 95; 101; 93 |

## The new engine's traffic on separate machines

The skeleton, with hedged rounds added, ran beside 0.4.0: one leader of 8 cores, 24 nodes, and two workers of 4 cores that 0.4.0 did not get.
Figures are medians of shuffled windows of 10 s, with `hospital` over HTTP/2 at 13,125/s. 0.4.0 held only 500,000 records and rarely read the disk. Windows of one row differ more than rows do.

| | p99 (windows within 50) | Fetch p99 with steal under 0.6; over 1.2 | Saturated | Leader: µs; KB out / in | Nodes; workers, µs |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 82 / 106 (1 of 9) | 42; 175 | 29,700 | 264; 18 / 6 | 416 |
| Jobs on the leader | 141 / 154 (1 of 9) | 66; 540 | 24,800 | 201; 20 / 11 | 358 |
| **Jobs on workers** | 46 / 56 (4 of 9) | 39; 144 | 33,800 | 144; 4.8 / 6 | 411; 135 |
| Jobs on workers, no hedge | 160 / 167 (0 of 4) | | | 133; 4.8 / 4 | 346; 149 |
| Seeded pads, jobs on the leader | 55 / 65 (1 of 4) | 44; 61 | 32,500 | 190; 13 / 9 | 362 |

- **Jobs must leave the leader.** There they are worse than 0.4.0, and collapse on a slow host. With workers, the nodes are the limit: the busiest was 97% busy.
- **Nodes must read a get's slots as one batch** of direct reads, with levels 0 and 1 in memory. Reading them one by one from a cold disk served under 12,000/s, with medians of seconds.
- Hedges add load when the leader itself is the slow one. At 1.5 times the usual latency a quarter of the gets were hedged, and at 3 times 9%, with no visible difference in the p99.
- Heartbeats for hits lowered the medians by 5 to 6 ms.

## One machine of 32 cores

All of the skeleton's reads come from the page cache.

| | Disk KB/op | Saturated, thousand/s | CPU µs/op there | Held 25 ms at |
| --- | --- | --- | --- | --- |
| 0.4.0, in the same runs | 14 to 19 | 54, 32, 43 (void) | 349 to 502 | none of 14,000 to 28,000 |
| Skeleton, full-length pads | 17.6 | 72, 56, 46 | 109 to 125 | 22,000 for 40 s; it missed 30,000 |
| Skeleton, seeded pads | 10.5 | 171, 164, 163 | 93 to 97 | 105,000 for 120 s; on a noisy host it missed 80,000 |

**The disk is the limit of full-length pads.** It sustains 500 to 850 MB/s once more than about 8 GB of distinct blocks are being rewritten, and several times that below, probably through a cache on the host.
That flatters seeded pads, which rewrite 4 GB. Reusing the blocks that were freed last should therefore help both.

| The skeleton's choice | Gain by itself |
| --- | --- |
| Logs overwrite a ring that was written in advance; bulk writes are paced evenly, into reused files | A small sync's p99 beside 600 MB/s: 20.7 to 1.5. `O_DIRECT` and the size of writes add little. |
| The shard's event loop owns its sockets; a node answers without a thread hop; one message per node and round; no object per slot | Together, 70 to 82 µs per operation for the old engine's bytes, and 0.5 cores per shard instead of 2 |
| Heartbeats as the barrier of hits, and an early entry for durable stores | Medians from 6.6 / 9.8 to 4.7 / 6.0. A barrier costs 176 µs of CPU, and an entry through Ratis 1,774. |
| Parity with the Vector API | 24 ns per slot, against 1,590 with the product's library |
| Slot reads | Cached: 140 ns by mmap, 900 by `pread`. Uncached: 31 µs of CPU by `pread`, 4.2 by io_uring. |
| Rounds of 8 ms for 4 | CPU -13 to -22%; medians about 5 ms higher |

A small TLS request costs 90 µs at both ends together, an HTTP/2 request 18 to 41, and sealing a slot 0.7 with GCM or 1.6 with the product's AES-SIV. OpenSSL seals no faster than the JDK.
