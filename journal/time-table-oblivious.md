# Where the time goes in the oblivious engine, on one machine

## Method

One virtual machine with 32 vCPUs (AMD EPYC) and one disk ran three gateways, three shards, six nodes per provider (4+2) and the load generator, without bound CPUs.
Release 0.4.0 (541274e7) alternated with the new engine (81b3e66c, which has the backup, but no warm successor or refresh), three times each. Pads are full, the cluster has 310,000 records, and each run is a new cluster.

```sh
tools/bench/measure-windows --start-options '--cache-mib 10 --set engine=oblivious' \
  --time-table hospital:15000:20:120 --time-table hospital:c1024:6:14 \
  hospital:15000:20:120 hospital:c1024:6:14 uniform:c1024:6:12 load:c1024:3:8
```

No answer was wrong. The hypervisor withheld at most 0.69 cores from 0.4.0, and 0.06 from the new engine. No window of 120 s passed the generator's test for steady state, which asks for deleted extents and a growth under 2%.
Cells give each run, or the range of the three. Times are ms.

## Saturated

| | 0.4.0 | Oblivious | Ratio of the medians |
| --- | --- | --- | --- |
| `hospital`, operations/s | 37,446; 44,004; 52,458 | 32,690; 46,616; 35,627 | 0.81 |
| Its fetch p99; store p99 | 143, 58, 51; 172, 79, 70 | 173, 80, 138; 133, 105, 103 | |
| Its CPU µs per operation | 342, 313, 308 | 380, 390, 423 | |
| Its disk KB per operation | 14.7–15.5 | 21.6–22.2 | |
| `uniform`, operations/s | 23,751; 18,694; 21,211 | 7,876; 7,964; 8,842 | 0.38 |
| Its disk KB per operation | 37 | 74–75 | |
| `load` into the full cluster, records/s | 9,515; 15,692; 15,893 | 8,084, with 112 errors; 6,383; 4,371 | 0.41 |
| Its disk KB per record | 48–51 | 100–119 | |
| Loading the empty cluster, records/s | 15,413; 19,553; 17,138 | 7,880, with 145 failed attempts; 8,748; 10,524 | 0.51 |

**The limit** is the disk, which writes about 500 MB/s in its slow state and 1,000 in its fast one ([shared-disk.md](shared-disk.md)).

| Workload | Reached, median | MB/s written | Limit with the engine's bytes | Limit with the least bytes |
| --- | --- | --- | --- | --- |
| `hospital` | 35,627 | about 780 | 23,000 to 46,000 | 177,000 to 354,000 |
| `uniform` | 7,964 | about 590 | 6,700 to 13,400 | The same |
| `load` | 6,383 | about 700 | 4,600 to 9,100 | 41,000 to 81,000 |

The least bytes are four shares of each stored record with 4+2 parity: 12.3 KB per store, or 2.8 KB per operation. No oblivious store reaches that, since it must also write for fetches.

In saturated `hospital`, the machine spent 31–48% of its time computing, 11–14% in the kernel, 12–32% waiting for the disk and 18–22% idle. 0.4.0 waited 14–26% for the disk.
The busiest threads were jobs with 2.4–3.9 cores, the shards with 2.2–3.0, HTTP with 1.9–2.5, the nodes' network with 1.5–2.2 and their bulk writes with 1.4–2.5.

## `hospital` at 15,000 operations/s, for 120 s

| | 0.4.0 | Oblivious |
| --- | --- | --- |
| Fetch, p50 / p99 | 7.1 / 30.7; 6.2 / 23.2; 6.2 / 17.0 | 4.0 / 30.5; 4.1 / 21.0; 4.2 / 23.2 |
| Store | 10.6 / 42.8; 9.1 / 34.5; 9.2 / 19.7 | 11.1 / 73.3; 10.7 / 46.5; 10.8 / 70.3 |
| Delete | 94.7 / 147; 91.6 / 128; 91.8 / 122 | 44.5 / 121; 42.0 / 91; 42.3 / 114 |
| Hit rate | 0.75 | 0.79–0.80 |
| CPU µs per operation, gateways + nodes | 546 + 314; 501 + 280; 512 + 285 | 445 + 288; 475 + 310; 482 + 324 |
| Disk; network, KB per operation | 25.6–26.3; 33.5–33.9 | 25.3–25.4; 36.9–37.2 |
| Stored bytes per live byte | 28.4–29.0 | 27.3–27.7 |
| Machine, %: computing, kernel, network interrupts, waiting for the disk, idle | 26–29, 12, 4–5, 2–6, 46–55 | 25–28, 11–12, 5, 3–7, 52–53 |

Requests waited as follows. A single machine has no last machine to finish, so the requests over 20 ms stand for the tail.

| Mean wait, ms | Engine | For the thread | For its round | For providers | For the commit |
| --- | --- | --- | --- | --- | --- |
| All fetches | 0.4.0 | 0.2–0.3 | 0.8 | 0.7–0.8 | 3.9–5.3 |
| | Oblivious | 0.3–0.4 | 0.7–0.8 | 1.3–1.7 | 1.9–2.0 |
| All stores | 0.4.0 | 0.2–0.3 | 3.3–3.7 | 2.2–3.4 | 2.6–3.7 |
| | Oblivious | 0.3–0.4 | 3.2–3.6 | 3.1–4.5 | 4.3–6.2 |
| Fetches over 20 ms | 0.4.0 | 0.3–0.8 | 1.6–3.2 | 6.4–24.7 | 2.1–43.1 |
| | Oblivious | 0.4–0.6 | 4.6–13.6 | 28.1–33.2 | 0.1–0.3 |
| Stores over 20 ms | 0.4.0 | 0.3–0.9 | 3.8–6.9 | 18.1–22.7 | 5.6–12.6 |
| | Oblivious | 0.4–0.5 | 3.6–10.1 | 14.9–17.9 | 15.7–20.1 |

## Conclusions

- **The disk sets the rate.** All three workloads write 590 to 780 MB/s, so the engine is at the limit for its own bytes. Only fewer bytes make it faster on one machine.
- **The tail waits for syncs, not for a thread.** A slow store waits equally for its put and for its commit. Both share the one disk with the jobs of all shards.
- **The CPU time misses the prototype's by a factor of three:** 380 to 423 µs, for 109 to 125. It is not the limit here. No run has used separate machines.

| Option for fewer bytes | Calculated gain | State |
| --- | --- | --- |
| 32 or 16 closing partitions on shards of this size, instead of 64 | 4 to 5.5% | Not tried |
| 8+2 stripes | 17% | Not tried. They need ten nodes per provider, and double the gets. |

The model's count for this size is 18 KB, which would give about 43,000 operations/s at 780 MB/s.

## Seeded pads

Both formats alternated on 6e47b906, three times each, with the windows `hospital:15000:15:25 hospital:c1024:6:14 uniform:c1024:6:12`. That commit also has the warm successor and the refresh.
No request failed, no answer was wrong, and the hypervisor withheld at most 0.35 cores.

| | Full pads | Seeded pads |
| --- | --- | --- |
| Loading the empty cluster, records/s | 9,526; 10,088; 10,147 | 14,689; 15,599; 15,283 |
| `hospital` at 15,000/s for 25 s: fetch p50 / p99 | 4.7 / 54.9; 4.1 / 30.5; 4.0 / 28.9 | 4.1 / 15.2; 4.0 / 14.6; 4.0 / 14.8 |
| Store | 13.2 / 101.6; 11.7 / 51.7; 12.1 / 53.6 | 10.2 / 17.7; 10.0 / 16.7; 10.0 / 17.1 |
| Stored bytes per live byte | 23.0–23.4 | 9.7–10.1 |
| `hospital`, saturated, operations/s | 29,804; 28,814; 32,925 | 57,269; 58,399; 58,865 |
| Its disk KB; CPU µs per operation | 24.3–24.9; 411–483 | 13.8–13.9; 303–310 |
| Its time waiting for the disk | 27–33% | 4–5% |
| `uniform`, saturated, operations/s | 7,710; 7,748; 8,009 | 23,371; 23,121; 25,559 |
| Its disk KB per operation | 72–74 | 46–47 |

Seeded pads write 43% fewer bytes in `hospital` and double its rate, which confirms the disk as the limit. They triple the rate of `uniform`, since the disk then wrote 1,070 to 1,200 MB/s instead of 550 to 580.
Why the disk is faster under that load is unknown. With seeded pads, the machine is 28–30% idle and hardly waits for the disk, so the latency of 1,024 clients may be the limit. More clients were not tried.

## Void runs

The nodes' limit on unsynced bulk writes ([node-write-path.md](node-write-path.md)) was timed by itself, 76f3ed67 against 519428eb. The hypervisor withheld up to 8.7 cores, which voids most of those runs.

The second table's 24 to 25 KB for full pads exceed the first one's 22. So 81b3e66c alternated with 71b129f1 after equal short windows. Both wrote 23.7 to 25.0 KB, so the shorter first window causes that, and not the later commits.
Those runs' timings are void: two of six timed out, and the hypervisor withheld up to 8.4 cores from the others.
