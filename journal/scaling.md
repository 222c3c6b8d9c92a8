# Scaling out

[docs/scaling.md](../docs/scaling.md) has the machines and the main figures. This page has what
changed because of them, the other runs, and what was not run. All timing on separate machines fitted
into 17 minutes, so every figure is one run, and most are short.

## The round floor filled the gateways' links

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

## Random placement multiplies requests

Each extent used to get three random nodes of a provider. A round of 16 reads then needs 4 `Get`
requests with 3 nodes per provider, 14 with 6, 26 with 12 and 39 with 24. With each shard on its own
arc of a ring, and as many shards as nodes per provider, it needs 4 at every size. These counts come
from a model of the replica choice; the two placements were not timed against each other. All runs
by size used the ring. Disk use at 12 million records was 8.1 to 9.3 GiB per node, 8.4 on average.

The cost: a shard's arc is at the same position in every provider, so two providers that collude
can match their shards. The times of the rounds already tell them that.

## Heap growth took most of the shard thread

While loading, a shard thread spent 5.2 of 7.4 CPU seconds in the kernel, with 233,000 page faults,
or 22 µs each. ZGC grew the heap to its 19 GB limit over about three minutes, and whichever thread
first touched a page paid for it. The runs at 48, 96 and 192 cores were all in that period, which is
probably why the later run with a 10 ms round trip had a lower p99 than the first with 3 ms. The
deployment guide now recommends a fixed, pre-touched heap. Only the fault run used one.

## What limits the largest cluster

At 64,000 operations/s, a gateway's shard thread was 30 to 45% busy and no HTTP thread was over 20%.
The two single-threaded processes that carry the virtual machine's network were at 60 to 87%, and
steal time was up to a core. Every client waits for the slowest of 24 such gateways. The test network
is therefore the likely limit, but no run on a real network has confirmed that.

## Open-loop runs with a 3 ms round trip

`hospital`; 20 s each, and 12 s at 384 cores, with 10,000 connections. None met 50 ms.

| Cores | Offered | Served | Fetch / store p99 ms | Failed |
| --- | --- | --- | --- | --- |
| 48 | 10,000 | 9,943 | 59 / 80 | 0 |
| 48 | 14,000 | 13,926 | 233 / 272 | 0 |
| 48 | 18,000 | 17,955 | 420 / 481 | 0 |
| 96 | 20,000 | 19,527 | 170 / 202 | 0 |
| 96 | 28,000 | 27,908 | 141 / 155 | 0 |
| 96 | 36,000 | 33,704 | 2,447 / 2,507 | 0 |
| 192 | 40,000 | 39,525 | 364 / 411 | 0 |
| 192 | 56,000 | 55,237 | 266 / 277 | 0 |
| 192 | 72,000 | 57,333 | infinite | 33,539 |
| 384 | 56,000 | 55,624 | 1,818 / 1,825 | 6 |
| 384 | 80,000 | 76,682 | 4,956 / 4,973 | 0 |
| 384 | 105,600 | 89,473 | infinite | 7,759 |
| 384 | 136,000 | 103,007 | infinite | 16,291 |

The rows at 384 cores came right after the load phase, which stored 12 million records at 61,000/s.
One shard changed its leader during the first of them, without any injected fault. The 120 s run at
64,000/s followed.

## 9 gateways and 108 provider nodes

A functional run put 3 gateways on each of 3 machines and 9 nodes on each of 12 machines with 2 vCPUs.
The cluster was healthy after 86 s, and the history check passed on 35,028 calls. The four exact
leakage checks for a run with faults passed. The two that assume no faults did not: 83,376 of 1.8
million labels were written, and 44,362 of 522,000 read, in more than one round. That run had changes
of leader, timeouts and lagging nodes, and the checker has since learned to tell hedges from repeated
reads, but the repeats were not traced to these causes. A later run without faults, on 3 gateways and
12 nodes, had no repeat in 1.2 million written and 901,000 read labels.

## Not run

- 60 million records, which need about 6.5 TB; the 96 provider machines had 2.3 TB free.
- Any rate of 210,000/s, and the faults at 105,000/s; they ran at 32,000/s.
- Pauses of 200 ms on every provider node.
- Three runs of 120 s in steady state at any size, and the sizes with pre-touched heaps.
- Forwarding inside a provider instead of the gateway's fan-out; it is not built.
- Leakage checks, and with them the check for label collisions, on the logs of the largest cluster.
