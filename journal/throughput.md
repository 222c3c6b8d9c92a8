# Finding the bottleneck on one machine

All runs here are tuning runs on an otherwise idle 32-vCPU virtual machine: `hospital`, 100,000
records, 8 to 10 s per rate, one run each, with caches somewhat above the 5% budget. They choose
between options. [docs/performance.md](../docs/performance.md) has the figures by the rules.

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

Still open: at 22,000 operations/s, well below saturation, the store p99 over 120 s was 47 ms. The
disk's own p99 at its limit was 11 ms. Whether the rest comes from the disk, from checkpoints or from
unlinking segment files on a file system mounted with `discard` is not known.

## Not built

Erasure coding inside a provider, forwarding inside a provider, separate hot and cold sweep
generations, a RocksDB engine, io_uring and the JDK's TLS. On paper a (2, 2) code over four nodes writes two thirds of the
bytes, the largest gain in sight, but it needs a fourth node per provider and a repair that decodes.
