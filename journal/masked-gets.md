# Masked gets

## Problem

The oblivious engine stores 16 slots of 1 KiB as one item, and a round reads 10 to 100 single slots from each data node every 6 ms. The existing get
reads whole shares, verifies their checksums, and allocates an array for each. It also reads uncached shares one after another. A job reads most slots of an array,
but names its items in the order of their labels, which is random on disk.

## Method

`NodeLoadDriver`, among the provider's tests, sends this traffic to a node over TLS on loopback. Variants ran side by side, each with its own node and driver, on three vCPUs of
a 32-vCPU virtual machine (AMD EPYC, Linux 7.3, ext4) whose load average was 70 to 210. CPU times are from each thread's `schedstat`, without the compiler's, over 10 s after 25 to 35 s.
**Each figure is one run,** and one build varied by a sixth between runs, so compare only within a row.

## Uncached slots

A C program read batches of 32 random slots of a 1 GiB file, after evicting it. Ranges cover three passes.

| Way | CPU µs per slot | µs per batch | CPU µs per cached slot |
| --- | --- | --- | --- |
| `pread`, one by one | 39 to 43 | 3,400 | 1.6 |
| **`posix_fadvise(WILLNEED)` for all, then `pread`** | 8.6 to 10.5 | 320 to 400 | 1.8 |
| `preadv2(RWF_NOWAIT)` for all, then `pread` | 7.0 to 13.2 | 260 to 460 | 1.6 |
| io_uring | 6.4 to 9.5 | 430 to 560 | 1.5 |
| io_uring with `DEFER_TASKRUN` | 6.8 to 9.1 | 430 to 550 | 1.6 |
| The same, with slots that are aligned to 8 bytes | 8.5 to 10.2 | 500 to 590 | 1.8 |
| io_uring with `O_DIRECT` | 3.6 to 6.0 | 350 to 500 | 3.9 to 4.9, from the disk |

The guess was that the tenfold gain needs io_uring. **It comes from sleeping once per batch**, and `posix_fadvise` gives that too, with the lowest latency. Only direct reads
are cheaper, by about 5 µs per slot. They were not adopted:

- A direct read ignores the page cache, which holds levels 0 and 1, and on a small cluster everything. So the node would first have to ask whether a slot is cached.
  On this kernel a miss of `RWF_NOWAIT` starts the read, as the third row shows, so that takes `cachestat` or `mincore` as well.
- Sandboxes often refuse io_uring, so it would be a second mechanism beside this one.
- At 3.3 slots per operation, it saves at most 17 µs per operation. Try it if nodes with far more data than memory turn out to be limited by CPU.

Aligning items so that no slot straddles two pages would save about 1.5 µs. A chunk's header is a multiple of 8 bytes only for an even share count, so that was left too.

## Each change in the node

| Change | Load | Without | With |
| --- | --- | --- | --- |
| Reading only the slots, on the event loop | 500 gets of 30 slots and 100 log puts a second; CPU ms/s of the interactive loop and the readers | 275 | 135 |
| No thread hop for cached slots | Gets of 30 slots; CPU µs, and median ms | 292, 0.48 | 213, 0.37 |
| Starting all disk reads at once | Gets of 30 slots, files evicted every 0.2 s; CPU µs, and p50 / p99 ms | 1,600; 4.6 / 7.8 | 780; 1.2 / 2.0 |
| Coalescing bulk gets, evicted | 32 items, half of their slots; the readers' CPU µs, and p50 / p99 ms | 530; 1.8 / 11.6 | 310; 1.6 / 4.3 |
| Coalescing bulk gets, cached | The same; median ms | 0.81 | 0.86 |
| `POSIX_FADV_RANDOM` on the event loop's descriptor | Evicted; CPU µs | 920 | 960 |
| `O_NOATIME` (not kept) | Cached; CPU µs | 213 | 211 |

Coalescing gains nothing for cached items of 16 KiB. `POSIX_FADV_RANDOM` showed no gain with random labels either. It stays because, without it, a miss next to a cached page
may start read-ahead on the event loop, and this disk's window is 8 MiB.

## What a cached get costs

| Slots | 1 | 30 | 100 | A C server without TLS that returns 1 KiB, at the same time |
| --- | --- | --- | --- | --- |
| CPU µs | 89 | 181 | 351 | 41 |

So a message costs about twice the floor, and a slot 2.6 µs. Of that, `preadv2` is about 1.5, and the rest is the index, TLS and the socket. A memory map would save most of the 1.5, or
5 µs per operation. But a page fault would block the event loop, and with it log puts and probes.

## Without a checksum

The checksum also told the old get that compaction had moved a share and erased its file during the read. A masked get would return zeros or another item's bytes, and the gateway would blame
an honest node. So after its reads it checks, under the catalog's lock, that each chunk is still live. Otherwise it reads that item again, whole and verified. A failed read takes the same path, which
records the item as unreadable. `SlotReadTest` has both cases.

## Buffers

A put from a pooled buffer is a second method of the transport, not a second request. Its default copies the bytes into an ordinary put, so simulations and their checkers
see what they saw before and count no references. A reply lends its buffer to the callback. It has zeros for missing items, so a slot's offset follows from the request alone.

A request of 9 KB can ask for 8 MiB. The first version allocated that at once for each of up to 8,192 pending requests. The replies that wait for the disk or the socket now have limits in bytes.

## PostgreSQL

The column of shares has been `EXTERNAL` since its first release, so no table needs a migration. `pgbench` timed the statement for 30 of 10,000 cached items:

| One slot of each | 11 slots of each | The whole items |
| --- | --- | --- |
| 1.0 ms | 4.9 ms | 5.1 ms |

A second statement for bulk gets would therefore gain nothing. The first run against a real server failed twice in the gateway's own message filter, which refused an `int4` column, and a row with an item of 512 KiB.
