# Where the time goes in release 0.4.0

## Problem

Two rounds of tuning had left a flat profile and no gain. Before the choice between more tuning and a new engine, the main job
ran at full size, beside the least time that the hardware needs.

## Method

These are measurements of release 0.4.0 (541274e7), by models that wrote none of the product. Times are ms, and pairs are fetch / store.
*Steal* is CPU time that the hypervisor withholds. Hosts vary fourfold within minutes, so counts are more reliable than times.
The limits come from probes and prototypes outside the product; [engine-prototypes.md](engine-prototypes.md) has their figures.

60 million records in 16 shards; 16 leaders and 3 standbys of 8 cores; 4 x 48 one-core nodes (8+2); 16 load generators; default settings. Single runs, with the sweep running,
at 7 to 9 million slots per shard (steady state is 9.2). The traffic has the required mix of operations, with charts and a moving working set, over HTTP/1.1 routed to leaders. Its hit rate was
at most 0.63, so it is harder than `hospital`. Three very slow gateways were replaced during the load. All 222 million operations passed a linearizability check.

## The main job at full size

| | Load, 60 million | 105,000/s for 120 s | 210,000/s for 120 s |
| --- | --- | --- | --- |
| Took | 742 s | 101,400/s served; 3.3% failed | 137,700/s served; 34% failed |
| Limit | 151 s with the product's bytes; 44 s with the least | p50 10, p99 42 | 164,000/s with the product's bytes and packets |
| Counted as | 3.75 million x 35 KB (least: 4 x 1.25 x 2 KB) at 868 MB/s a gateway | A bare fan-out and quorum on such machines | 16 tunnel cores at 98 µs per operation |
| Half / 90% / all finished | Shards: 465 / 627 / 742 s; a tail of 115 s | Fixed duration | Fixed duration |
| Typical request; slowest 1% | 141; 633 | 90 / 134; dropped after 5 s | 5,400; dropped |
| Gateway, % of its cores: computing, sending, disk, steal, idle | 28, 14, 1, 13, 44 | 29, 18, 1, 17, 35 | 34, 20, 0, 10, 35 |
| Node, the same | 19, 22, 4, 10, 47 | 27, 25, 4, 11, 32 | 32, 27, 4, 11, 25 |
| A store waits for the thread, its round, providers, the commit | 3, 52, 38, 30 | 3, 7, 62, 46 | 3, 8, 72, 51 |
| A fetch, the same | | 3, 12, 30, 29 | 3, 35, 40, 32 |
| Why the last were last | Slower machines: 10,300/s under 0.3 cores of steal, 2,500/s over 3 | Slower machines: the worst 1, 2 and 4 leaders held 79, 97 and 100% of the slowest 1% | Every leader's tunnel was saturated |

*Sending* is the network tunnel and all other time outside the product. No rate held 50 ms: 26,250/s gave 384 / 572, and 52,500/s gave 245 / 347 and 665 / 854.
Failures began at 78,750/s. Without routing, the cluster saturated at 77,700/s. Leaders on quiet hosts miss too, with a p99 of 160 at 105,000/s.

| Per operation | CPU µs | KB sent / received | Packets sent / received | Disk KB written / read |
| --- | --- | --- | --- | --- |
| Leader, at 26,250/s | 1,705 | 45 / 26 | 8.0 / 7.4 | 2.0 / 0 |
| Leader, saturated | 499 | 21 / 15 | 3.7 / 2.3 | 0.6 / 0 |
| Nodes, saturated | 823 | 15 / 18 | 1.2 / 1.5 | 20 / **55**, in 4.2 reads |

A leader sends 63 MB/s of write-ahead log for 4 MB/s of stores, and 74 MB/s in all at only 1,640 operations/s. Providers stored 20 times the records' bytes.

## One machine of 32 cores

Three alternating runs, in short windows, with 310,000 records.

| | 0.4.0 | [PostgreSQL peer](peer-comparison.md) |
| --- | --- | --- |
| `hospital`, saturated, thousand/s | 31, 64, 33 | 38, 53, 52 |
| `uniform`, the same | 20 (void), 14, 24 | 13, 16, 18 |
| Store p99 at 20,000/s, and the peer's at 5,000/s | 17, 46, 17 | 640, 157, 379 |
| Median fetch; delete | 6 to 8; 91 to 98 | 1.1; 4 to 6 |

Over 120 s, 20,000/s gave 30 / 44. The product takes 8.7 cores plus 162 µs per operation, with a flat profile. A hit has 10 thread hops and waits for a synced Raft entry, a store has 14, and a delete 30.

## Other interfaces

| Case | 0.4.0 |
| --- | --- |
| A delete on an idle cluster | 80 ms, mostly two ticks of the backup |
| A store of 64 KiB; of 1 MiB | 131 ms; 38 ms |
| A fetch of 16 MiB | 2.2 s |
| A batch get of 256 | 82 ms |
| `vadelma get`; `export` of 100 records; `cluster start` | 1.0 s; 3.2 s; 10 s |
| `import`; `export` | 14,700 and 17,900 records/s |
| 32 shards on three gateways | 0.05 to 0.12 times the rate of 3 shards |
| Records of 100 bytes | 94 bytes stored per byte |

## Conclusions

- The load took 4.9 times the limit for the product's bytes, and 17 times the limit for the least bytes. So each machine needs less to do: a saturated leader moves 36 KB for each operation of 2 KB.
- The tail came from slower machines, and a leader's work cannot move to another machine.
- Both need another structure. [engine-options.md](engine-options.md) has the choice.
