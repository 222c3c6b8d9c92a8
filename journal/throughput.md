# Finding the bottleneck on one machine

These are tuning runs on an otherwise idle 32-vCPU virtual machine. Unless stated: `hospital`, 100,000
records, 8 to 10 s per rate, one run each, with caches somewhat above the 5% budget. They choose
between options. [paged-engine.md](paged-engine.md#performance-on-one-machine) has the figures by the rules.

## What limited the first version

The guess was the disk, at 17 KB per operation. The disk did bind at saturation (1.1 GB/s, 64,000
operations/s), but the latency limit was missed far earlier, for four other reasons.

1. **The load generator.** Its 4 threads were 75% busy at 30,000 operations/s, and its own send lag
   had a p99 of 26 to 1,400 ms. A system call that wakes another process costs about 30 µs on this
   machine. It now uses 8 threads.
2. **Page faults.** A heap that grows touches new memory, and each first touch costs about 22 µs in
   this kind of virtual machine. Fixed, pre-touched heaps took the p50 at 55,000 operations/s from
   about 11 and 17 ms (fetch, store) to 8 and 12.
3. **The fixed cost of a round**: 12 syncs, a Raft commit and dozens of wake-ups, whatever its size.
4. **The sweep**, after any overload; see below.

Cryptography was never close: AES-GCM and AES-CTR together took under 2% of a gateway's samples, and
TLS about 7%.

## Options, one at a time

CPU is µs per operation for all gateways and for all providers. Latencies are p99 in ms.

| Option | Rate | Fetch | Store | Gateway CPU | Provider CPU | Disk KB/op | Kept |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 shards, 4 ms rounds, 4 generator threads | 30,000 | 1,667 | 1,685 | 371 | 208 | 25.0 | |
| 3 shards | 30,000 | 126 | 135 | 279 | 163 | 17.9 | yes |
| then fixed heaps, G1, huge pages, one provider network thread | 30,000 | 46 | 50 | 277 | 159 | 18.7 | in part |
| then 8 generator threads, HTTP/2: the reference for the rows below | 45,000 | 26 | 35 | 195 | 110 | 16.7 | yes |
| HTTP/1.1 | 45,000 | 22 | 29 | 206 | 112 | 16.9 | both work |
| 6 ms rounds | 45,000 | 18 | 23 | 199 | 98 | 17.8 | yes |
| ZGC instead of G1 | 45,000 | 20 | 24 | 218 | 105 | 16.9 | yes |
| provider connections on the shard's own thread | 45,000 | 55 | 81 | 190 | 104 | 17.6 | no |
| one I/O thread per shard, 2 HTTP threads, 4 generator threads | 45,000 | 52 | 58 | 171 | 107 | 17.4 | no |

The reference run lost 1.6 cores to the hypervisor and the later ones under 0.3, so part of each
latency gain against it is noise; the CPU figures are steadier. Fewer threads saved up to 12% of the
gateways' CPU and doubled the tail, probably because encrypting a round's 12 copies then delays the
next round.

Two changes went in before the first of these runs and were not timed alone:

- **One log entry per round.** The first version proposed the barrier when a round left and the pages
  when it was durable. Sharing the second entry halves the entries (0.046 to 0.024 per operation in
  virtual time) and adds about 2 ms to a fetch on a busy shard. A quiet shard still proposes early.
- **Page groups only with a single miss.** With two misses in a quiet round, two groups doubled it.

The provider's label index compared keys by following a pointer on every probe, which was about 10% of
a node's samples. It now keeps 32 bits of the hash in the key; this too was not timed alone.

## The sweep under overload

At 120,000 offered operations/s, stored bytes went from 91 to 128 times the live bytes in 14 s. Client
reads took all the room in the relocation pool, and the sweep got what was left. Afterwards it caught
up at the full write rate, so that 35,000 operations/s overloaded the shard for the next minutes.

The sweep now has room of its own in the pool and must keep the store from growing; a backlog that
already exists is worked off at 8 pages per round. In virtual time with a disk limited to half the
offered load, stored pages then stayed level (4.45, 4.38 and 4.34 times the live bytes in successive
quarters).

That was not the whole cause: on a real cluster stored bytes still doubled, and only after restarts.
The virtual-time runs had 1 ms commits and never changed leader. Three more faults showed with both:

- A new leader loaded the *oldest* unused pads, left by failed rounds or a full pool. Using one pinned
  its extent, and all after it, for another pass of the sweep. It now loads only recent ones.
- One fence and one release per commit could not keep up with 150 ms commits. Both are now batched.
- Full rounds left no room for pads, so the pool stayed at 635 of 3,700. Pads now get up to a quarter.

With all three, a 300,000-record store stayed at 53 to 57 times its live bytes through six minutes of
overload, a restart and a burst at 110,000 operations/s.

## Large stores are slower, because the disk is

The tuning runs above promised 45,000 to 50,000 operations/s within the limit. With 300,000 records
and 120 s runs, 42,000 overloaded the cluster at 650 MB/s of disk writes. The disk had been measured
for 6 s over 3 GB, at 1,625 to 1,907 MB/s. For 40 s over 25 GB it gives 677 MB/s, probably because a
host cache no longer absorbs the writes. So the cluster saturates at the disk's sustained rate, the
tuning runs were flattered, and only fewer bytes can raise it.

### The disk has a 12 GB write cache and then gives 500 MB/s

At 22,000 operations/s, well below saturation, the store p99 over 120 s was still 47 ms. The guesses
were checkpoints and the unlinking of segment files. Both were wrong. Per-second series showed two
regimes that alternate every 10 s or so, with a sync p99 of 3 ms in one and 50 ms in the other, and
`fio` shows the same without the product (12 writers, direct, 152 KiB and a sync each):

| Footprint | Offered MB/s | Result |
| --- | --- | --- |
| 2.4 GB | unlimited | 1,833 MB/s for all 30 s |
| 25 GB | unlimited | 1,330 to 1,880 for 10 s, and 450 to 850 for the other 40 s |
| 25 GB | 785 | held for 20 s, then about 505 |
| 25 GB | 569 | held for 24 s, then about 525 |

The host probably throttles writers once its page cache holds about 12 GB of dirty data. Hosts differ:
another machine sustained 1,750 MB/s over 25 GB, and 1,270 two hours later. There the first buffered
pass ran at half speed, while the guest's page cache touched new memory.

So the later tuning runs use 30,000 or 40,000 records, which fit in that cache. Most still have a stall
of 2 to 5 s about 30 s after the first write, so the tables give the median of the per-second p99.

## Wake-ups and garbage collection

`hospital` at 60,000/s on 40,000 records, one run of 12 s each. CPU is µs per operation.

| Option | Gateway CPU | Store p50 ms | Kept |
| --- | --- | --- | --- |
| ZGC, 4 HTTP and 4 storage threads, flushes paced by timers | 174 | 20 | |
| Generational Shenandoah with huge pages | 171 | 20 | no |
| G1 with huge pages: the reference for the rows below | 159 | 16.8 | no |
| HTTP threads poll once a millisecond under load | 138 | 15.0 | yes |
| 2 HTTP and 2 storage threads (and the serial collector in providers) | 132 | 13.3 | 2 storage threads |

Pacing halved the HTTP threads' context switches, from 28,000 to 13,000 a second. Four HTTP threads
stay for reconnect storms: a handshake costs a gateway about 2 ms.

G1 looked like a gain until its log was read. With a goal of 10 ms it shrank the young generation and
paused each gateway for 10 to 14 ms, 0.5 to 2.5 times a second, which sets the p99. The generator's own
G1 paused 9 ms, 0.75 times a second, and that counted as latency. With ZGC in both, the median
per-second p99 at 50,000/s was 19 to 23 ms in seven of nine runs; the other two lost 1.6 and 3 cores to
the hypervisor. Gateway heaps of 2 and 4 GiB did not differ. Without a soft limit the generator's ZGC
heap grew, and it stalled for 4 to 7 s; the stalls ended with the limit.

**Three-page records set the store p99.** They are 1.1% of the records, and a round of under 24 pages
could not take all three fragments. Rounds now draw ready relocations forward to make room. Since
then, stores of one, two and more pages have a p50 within 1.1 ms of each other at the shard.

## Trade-offs, one at a time

`hospital` at 45,000/s on 30,000 records, a new cluster and one run of 12 s for each row, in the order
shown, over 20 minutes. The compilers were still busy, so CPU is about 30 µs above that
of a long run. Steal is the cores that the hypervisor withheld; latency follows it more than any
option, so only large differences mean anything. Rows marked † are switches in commit 2139676.

| Option | Gateway, provider CPU µs | Disk KB/op | Median per-second p99 ms | Steal |
| --- | --- | --- | --- | --- |
| defaults | 203, 99 | 11.8 | 48 | 3.8 |
| `SCHED_BATCH` | 186, 99 | 12.4 | 27 | 0.3 |
| io_uring instead of epoll † | 207, 87 | 11.6 | 55 | 5.1 |
| the JDK's TLS instead of BoringSSL † | 202, 102 | 12.2 | 34 | 1.0 |
| direct reads and writes † | 153, 102 | 11.5, and 8.6 read | 55 | 0.0 |
| direct writes only † | 177, 98 | 11.7, and 9.4 read | 38 | 0.4 |
| RocksDB with blob files † | 175, 151 | 23.2 | 128 | 2.1 |
| defaults | 190, 91 | 12.1 | 34 | 2.4 |
| `SCHED_BATCH` | 190, 92 | 12.4 | 32 | 1.3 |
| the barrier's log entry proposed when the round leaves | 167, 86 | 13.2 | 21 | 0.0 |
| `forward_writes=1` | 158, 117 | 12.6 | 23 | 0.0 |
| `data_pieces=2`, 16 provider nodes | 177, 109 | 9.1 | 36 | 0.0 |
| `data_pieces=4`, 24 provider nodes | 187, 151 | 7.2 | 27 | 0.1 |
| `pad_seed_bytes=32` | 157, 77 | 4.4 | 20 | 0.2 |
| round delay 10 ms | 172, 77 | 12.0 | 29 | 0.3 |
| defaults | 174, 89 | 12.8 | 23 | 0.0 |
| `SCHED_BATCH` | 179, 90 | 12.6 | 24 | 0.5 |
| round delay 2 ms, which adapts up to 4 | 197, 108 | 14.0 | 35 | 0.9 |

- **RocksDB** writes every share twice, and **direct I/O** turns every read into disk traffic. Both lose.
- **io_uring** and **`SCHED_BATCH`** are within the noise. **The JDK's TLS** costs about a tenth more CPU.
- **Proposing early** took 0.9 ms off the fetch p50 and nothing off the p99s, and stores set the limit.
- **Forwarding** moves CPU from gateways to providers and saves no disk bytes.
- **Erasure coding** is the largest cut in bytes that keeps full-length shares. It needs more nodes and
  CPU, and the benchmark's rules ask for three copies, so it is an option.

The † options change nothing that a gateway sends, so the leakage suite was not run with them or with
the early log entry. [unlinkability.md](unlinkability.md), [pages-per-operation.md](pages-per-operation.md),
[stripes.md](stripes.md#three-copies-or-erasure-coding) and [write-forwarding.md](write-forwarding.md) have the others' effects.

## Sustained runs before decoy reads

At commit bd5fb10, with the generator that shrank the dataset. Decoys, the larger pad pool and the
corrected generator together raised the disk bytes at 21,000/s from 17.4 to 19.8 KB per operation, and
that rate then failed in all three runs.

| Workload | Operations/s | Fetch p50 / p99 ms | Store p50 / p99 ms | Within 25 ms | Node CPU µs/op | Disk, network KB/op |
| --- | --- | --- | --- | --- | --- | --- |
| `hospital` | 20,939 | 7.8 / 21 | 9.9 / 39 | no | 402 | 16.9, 21.7 |
| `hospital` | 20,981 | 7.6 / 14.7 | 9.1 / 21 | yes | 385 | 17.4, 21.7 |
| `hospital` | 21,012 | 7.7 / 14.4 | 9.4 / 21 | yes | 390 | 17.4, 21.9 |
| `hospital` | 25,982 | 7.8 / 14.2 | 9.8 / 19.1 | yes | 349 | 16.6, 21.5 |
| `hospital` | 25,986 | 8.3 / 143 | 10.9 / 319 | no | 362 | 16.6, 21.5 |
| `hospital` | 25,991 | 8.2 / 100 | 10.7 / 195 | no | 355 | 16.9, 22.2 |
| `hospital` | 25,986 | 8.1 / 88 | 10.2 / 190 | no | 344 | 17.1, 22.3 |
| `uniform` | 4,994 | 7.3 / 20 | 8.8 / 24 | yes | 1,392 | 63.9, 74.6 |
| `uniform` | 4,993 | 7.3 / 16.2 | 8.6 / 17.3 | yes | 1,380 | 64.9, 75.9 |
| `uniform` | 4,998 | 7.1 / 15.8 | 8.2 / 16.4 | yes | 1,293 | 64.6, 75.3 |
| `uniform` | 6,995 | 7.4 / 41 | 8.7 / 74 | no | 1,001 | 58.8, 72.9 |

Three alternating runs of bd5fb10 and ba879f7 on 120,000 records also showed the loss: at 10,000/s the store
p99 went from 19–21 to 24–28 ms. On tmpfs it was 17 ms with and without decoys, so the guess of an extra
round was wrong. So was the next guess, the larger footprint on disk. The cause was the
[unlinking of free segment files](storage-engine.md#free-segments-never-shrank).

Before that was fixed, three runs of 120 s each had a store p99 of 26, 32 and 33 ms at 14,000/s, and of 38, 37 and 103 ms at
21,000/s. `uniform` met the limit at 5,000/s, with 22, 17.5 and 16.2 ms.

## Open

Right after saturating `uniform`, `hospital` at 10,000 and 20,000/s wrote 44 and 26 KB per operation, more
than the network carried, and missed the latency limit. The store shrank from 68 to 55 times its live
bytes meanwhile, so the likely cause is the zeroing of surplus segment files, which is paced for each
node and not for a disk that twelve nodes share.

## The first working version and the baseline

| Tag | Commit | What it is |
| --- | --- | --- |
| `first-working` | 4ece4c1 | The first commit at which a 15-node cluster served clients. The pools and cover traffic were written with the engine, so it has them too. |
| `baseline` | 92aee72 | The first commit that builds and has the whole main job, the backup and the leakage suite. It already commits one log entry per round. The tag first named aa271de, which a merge had left unable to compile. |

An idle 32-vCPU virtual machine, 40,000 records, 1,024 closed-loop clients over HTTP/2, 6 to 8 s per
run, `--cache-mib 1`, one generator build for all. These are short runs on a small store, and the
pools alone exceed 5% of its bytes; they compare commits and are not sustained rates. `load` includes
the JVMs' warm-up. The `hospital` runs of `baseline` and 2a2738a alternated.

| Commit | `load`/s | `hospital`/s | Store p99 ms | Node CPU µs/op | Disk KB/op | `uniform`/s |
| --- | --- | --- | --- | --- | --- | --- |
| `first-working` | 6,130 | 41,006 | 229 | 489 | 19.8 | 30,387 |
| `baseline` | 4,722, 6,018, 6,662 | 27,700, 43,277, 36,983 | 212, 191, 261 | 612, 419, 517 | 23.9, 18.8, 21.6 | 18,804 |
| 2a2738a | 6,625, 7,967, 8,075 | 60,370, 77,046, 75,706 | 43, 33, 42 | 234, 198, 204 | 15.4, 14.9, 15.1 | not run |

The median `hospital` rate is 2.0 times the baseline's. The first pair of runs lost 3 to 6 cores to
the hypervisor. Both `uniform` runs followed a restart.
