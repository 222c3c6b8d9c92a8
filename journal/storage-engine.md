# The provider's storage engine

## Problem

Each page is written 12 times, and on one machine 12 nodes share a disk. A node gets about 1,500
puts of 40 to 150 KB a second and must sync them within a few milliseconds, at no more than 1.05 disk
bytes per share byte. It also serves one random 4,608-byte read for about every three shares written.

## Measurements

A C program with 12 threads, one file each, 2 s per row, on the 32-core development VM (ext4, virtio,
512-byte logical blocks). Writes are 75 to 225 KB, each followed by a sync. Other builds were running
(load about 10) and each row is one run, so differences under 20% mean little.

| Mode | MB/s | p50, p99 ms | CPU s per GB |
| --- | --- | --- | --- |
| Direct, `O_DSYNC`, 512-aligned, over existing blocks | 1,586 | 1.1, 2.1 | 0.65 |
| Direct, `O_DSYNC`, 4,096-aligned, over existing blocks | 1,572 | 1.1, 2.0 | 0.62 |
| Direct, `fdatasync`, 512-aligned, over existing blocks | 1,417 | 1.2, 2.2 | 0.69 |
| Direct, 512-aligned, appending | 936 | 1.9, 3.2 | 1.22 |
| Direct, each commit split into three synced writes | 775 | 2.3, 3.4 | 1.50 |
| Direct, 300 to 900 KB per commit | 1,887 | 3.6, 8.7 | 0.28 |
| Buffered, unaligned, over existing blocks, cold cache | 1,376 | 1.2, 2.7 | 1.96 |
| Buffered, unaligned, over existing blocks, warm cache | 1,556 | 1.1, 2.0 | 0.83 |
| **Buffered, 4,096-aligned, over existing blocks, warm cache** | **1,741** | 1.0, 2.1 | 0.88 |
| Buffered, appending | 711 | 2.5, 4.5 | 6.28 |

At a fixed 0.73 GB/s, direct had p99 1.2 ms and buffered 1.0 ms.

| Random 4,608-byte reads, 12 threads | Reads/s | CPU µs per read |
| --- | --- | --- |
| From the page cache | 7,300,000 | 1.6 |
| Direct | 56,000 | 31 |
| Direct, beside saturating writes (which fell to 1,268 MB/s) | 31,000 | 23 |

[throughput.md](throughput.md) compares RocksDB and direct I/O in a whole cluster.

## Decisions

**Buffered, not direct.** The first plan was `O_DIRECT` with 512-byte alignment, and for writes alone
it is a little cheaper in CPU. Reads decided: 66,000 operations/s need about 100,000 share reads/s, and
the disk gave 31,000 while writing. Direct I/O would need a cache of our own, sized by hand, and a
foreign-function layer, because the JDK insists on 4,096-byte alignment.

**A misleading counter.** The per-process write counter (`getrusage`) showed 1.29 to 1.45 bytes per
byte for buffered writes. The device's counter showed 1.003 aligned and 1.03 unaligned. The kernel
probably charges a whole large folio each time one is dirtied. Measure at the device.

**One log per node, not a file per extent.** A commit that touches three files needs three syncs, which
the split row imitates: half the throughput. The price is the cleaner, for segments whose extents die
at different times.

**Recycle, do not preallocate.** Overwriting is 1.7 to 2.4 times as fast as appending. Zeroing new files
first would double the traffic of a growing store, so new files are appended to and later reused. A
new node takes no space.

**Pad each commit to 4 KiB.** It costs 2 KB per commit on average. The worst case is a lone put of 8
shares, which is exactly 9 blocks, so that its header costs a tenth: 11%, on a nearly idle node. A
simulated steady load of ungrouped puts of 9 to 33 shares, in which 0.5% of the extents never die,
stays under 1.05 (`SpaceReclamationTest`). With puts of exactly 24 shares and 1% of such extents, it
was 1.067: surviving extents are copied again each time their new neighbours die.

**No index file and no tombstones.** Recovery reads only chunk headers. For 6 million shares in 300,000
chunks, with 8-byte shares and a warm cache, it took 12 s of CPU on a loaded machine and 237 MB of
heap. A cold 25 GB node adds 300,000 random reads, about 5 s at the rate above; that was not run.
That estimate was wrong: see [segment summaries](#segment-summaries).
Leaders delete orphans anyway, for rolled-back disks, so tombstones would be a second mechanism.

## Bugs found

- **A fixed reserve deadlocks.** With a reserve of 3% of the capacity, a store that was loaded until
  it was refused and then only read filled its disks and stayed stuck, refusing even deletes. Fetches
  rewrite pages, and the sweep let an all-live store grow to 1.75 times its size. The first test missed
  it because its reserve was a quarter of the capacity. The reserve became half of the stored bytes,
  and while space is low the sweep caps growth at 20%. The two changes were tested only together
  (`FullProviderTest`). [full-disks.md](full-disks.md) has the budget that replaced that reserve.
- **Equal counts hid a gap.** The simulation found two copies of an extent with equal share counts and
  different shares, left by failed rounds. Listings now carry a digest of the labels.
- **A gap in the tests.** Of four faults put in on purpose, the tests caught three: no sync before an
  acknowledgement, no check of a compacted copy at recovery, and no erasure of a recycled file's tail.
  They missed the lack of a sync at recovery, which now has a test of its own.

## Free segments never shrank

Stored bytes rose with each SIGKILL of all nodes. With 30,000 records (62 MB) and 3 shards, the twelve
nodes held 3,777, 3,969, 4,161, 4,353 and 4,545 MiB over four restarts: one segment per node each time,
while a node's live shares stayed near 240 MiB. A restart revives deleted extents until the leader
deletes them again, so the first write needs a new file. That file never left, because recycling takes
the oldest free file first, and so none reached the age at which it is unlinked.

The cleaner now unlinks the files that stayed free for a whole 10 s window. The same run, with 25 s of
load between restarts, gave 3,649, 3,841, 4,033 and 3,841 MiB. The gateways held 81 to 212 MiB, mostly
Raft logs, which are cut at 64 MiB per replica.

That removal zeroed a 16 MiB file every 500 ms: up to 400 MB/s from twelve nodes, on a disk that
sustains 425 to 570 MB/s. It now zeroes 2 MiB/s per node and syncs every MiB, not every four. Three
alternating runs at 14,000 operations/s showed no gain: the store p99 was 20, 24 and 28 ms (the last with
heavy steal time), against 19, 19 and 21 at 32 MiB/s.

The rate was the wrong variable. A series of 3 s intervals at 21,000 operations/s showed a p99 of 20 to 26 ms in most,
and of 39 to 74 ms in those in which files were unlinked: all twelve nodes zero 16 MiB at once, every 8 s, and
each unlink takes 25 ms on a file system that discards. A store shrinks by a few percent after any peak or restart, and
the slower rate only spread these stalls over more minutes. Zeroing and discarding were not timed apart.

A node now keeps free files up to an eighth of its stored bytes. Three alternating runs of 60 s on one store of
300,000 records, each after a restart, gave a store p99 of 28, 37 and 24 ms before, and 16.5, 16.0 and 21 ms after. The files
took 64 to 69 times the live bytes instead of 62 to 67. Truncating in small steps was not built, so a larger
shrinkage still causes the stalls.

## Segment summaries

A one-core node with 23 GB took 53 s to restart. The guess was that it verified shares, but it read only
headers: 12 KiB for each chunk of about 60 KB. The kernel's readahead (8 MiB here) multiplied that.

Recovery of 4.9 million shares in 22.8 GB, on one core of the development machine with a cold page cache:

| Design | Reads | Read from disk | Time |
| --- | --- | --- | --- |
| Every header, one run | 392,000 | 12.9 GB | 17.0 s |
| **A summary per segment and one header per MiB**, two runs | 27,000 | 0.23 GB | 4.7 and 4.0 s |

The machine that took 53 s was not measured again. Direct I/O was not built: it ends the readahead, but
keeps 370,000 disk requests. A separate index file was rejected, because a segment could be truncated or
rolled back without it.

The summary is part of a segment's last commit and takes 0.5% of it. Recycling or erasing in place must
first invalidate it, at one more sync. Missing, truncated and rolled-back files are still found at the
start, and so is a damaged range of over 1 MiB plus a chunk. A smaller range that covers a header used to be
found at the start too. It is now found by the scrub's header pass, within 3 minutes for 23 GB.
