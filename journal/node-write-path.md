# The node's write path under arrays

## Problem

The oblivious engine writes whole arrays at 20 to 40 MB/s per node, reads each once, and deletes it whole. Beside them come small synced log batches. The question was
whether the item store, with its [write streams](write-streams.md), suits that or needs a replacement. The method is that of [masked gets](masked-gets.md#method): single runs, side by side, on a busy machine.
The driver writes half of its bytes as short-lived arrays, and a quarter each as level 2 and as pads, which live four times as long. It reads half of the slots back.

## Changes

| Change | Load and measure | Without | With |
| --- | --- | --- | --- |
| A stream for pads | Bytes written per byte received, in `SlotReadTest`, with a full shard's lifetimes relative to the erasure timeout | 1.59 | 1.04 |
| | Files at the end of that test, MiB | 92 | 72 |
| | 30 MiB/s with lifetimes of 4 and 16 s; files, MiB | 376 | 312 |
| A put goes from the TLS buffer to the commit buffer, without a heap array | 80 MiB/s in puts of 256 KiB; CPU ms/s of the node | 344 | 320 |
| | 20 MiB/s in puts of 512 KiB, beside gets; the same | 215 | 199 |
| Pooled buffers on a heap of 512 MiB | 20 MiB/s; CPU ms/s of the bulk loop | 44 | 40 |

**Lifetimes.** Roles rotate by shard, so each node holds both level 2 and pads. In one file, the bytes of level 2 die long before the rest, and at half of the erasure timeout the cleaner
zeroes them or copies the pads. With a stream of their own, files empty whole. The remaining 4% are headers, and the padding of commits of 128 KiB. The test first used files of 256 KiB
for short-lived arrays, which hold 15 items and waste the sixteenth, and missed its limit of 1.05 by 0.001 without any copying. It now uses 1 MiB.
Shards whose rates differ greatly still share files, and the cleaner then works as before.

**Pooling.** A profile of a whole cluster showed `ByteBuffer.allocateDirect` in 4 to 8% of the event loops' samples. Netty's allocator stops pooling large buffers if the heap has at most 512 MiB.
The node now turns that off, for 12 MiB of resident memory. The first row of the heap array was measured before that.

**Large items.** A log batch has up to 512 KiB, and a node under 256 MiB has smaller log segments. Raising the least segment size would have raised such a node's reserve. Instead, an item that does not fit gets a larger file.

## Small syncs on a saturated shared disk

In a cluster of 24 nodes on one disk, small syncs took 30 to 70 ms once the device was saturated. Each node has three bulk streams, and each puts a whole commit into the device's queue, which is served in order.
[An I/O class did not help](shared-disk.md), probably because the virtual device accepts 256 requests at once.

So a node now writes a bulk commit in parts, and waits for each with `sync_file_range` under one lock. One `fdatasync` still ends the commit. The excess then waits in the nodes' own queues.

A program drove 24 `FileDisk`s with two threads each, which wrote and synced 512 KiB without a pause, over 13 GiB. Six more threads synced 16 KiB every 6 ms. The limit changed every 3 s. Cells are medians of five windows.

| Limit, KiB | MiB/s | Small sync, p50 / p99 ms | Range of the p99 | CPU ms per MiB |
| --- | --- | --- | --- | --- |
| None | 891 | 20.5 / 76 | 39 to 142 | 0.56 |
| 256 | 938 | 13.3 / 67 | 26 to 97 | 0.76 |
| **128** | 1,067 | 6.8 / 15.6 | 7.5 to 29 | 1.00 |
| 64 | 831 | 4.9 / 11.6 | 5.5 to 14 | 1.45 |

The added 0.44 ms is a tenth of what a node spends on a MiB. In a C version over 4 GiB, which the host caches, the device took 2,900 MiB/s; 128 KiB lowered that to 2,600, and 64 KiB to 2,000.
A limit that halved whenever a part took over 2 ms, and otherwise grew, was no better than 128 KiB: 6.1 to 7.1 ms at the median, against 4.0 to 6.8.

Only `cluster start` sets the limit. On a node's own disk the queue holds three commits at most, and a network disk with a latency of 1 ms would take under 128 MiB/s. A whole cluster was not measured with it.

## Bytes

One shard of 100,000 records ran `hospital` at 11,000 operations/s on 24 nodes. Its gateway sent 233 MB/s of arrays, log batches and gets, and the nodes wrote 236 MB/s to their files. Block events of 12 nodes showed only the inode block beyond that.

| Stream | Inode blocks, per byte of data at the device |
| --- | --- |
| `LOG` | 4.7% |
| `LOG_PADS`, `DATA`, `PADS` | 1.0, 0.9, 0.7% |

Nothing was compacted. After the load phase, zeroing the surplus files added 8 MB/s for under a minute. So the nodes add 2 to 3%, and the rest of the 21 KB per operation is the engine's.
`write_bytes` in `/proc/PID/io` suggests a factor of 1.6, but it counts a whole folio whenever a clean one is written to.

## Tried, and not adopted

| Option | Result |
| --- | --- |
| Reusing the segment that was freed last | The same 312 MiB of files, all rewritten within 20 s, and the same latencies. A free file is reused before a new one is created, so under a steady load few are free, and there is little to choose from. The oldest first also erases sooner. |
| Netty's `pooled` allocator | 213 ms/s, against 215 |
| Socket reads from 16 KiB instead of 64 | 198 ms/s, against 199 |
| Puts of 1 MiB instead of 256 KiB | The writers' CPU time falls from 126 to 88 ms/s at 80 MiB/s, and a put takes 4.8 ms instead of 1.4. The sender chooses the size. |

## What is left

At 30 MiB/s and 100 log batches a second, a node takes 0.18 cores, and writes 1.02 bytes per byte. A log put then takes 1.2 ms, with a p99 of 4, and 2.1 to 22 in other windows; other programs shared the disk.

| Cost | CPU | Where it goes |
| --- | --- | --- |
| 1 MiB written, and half of it read | 2.6 ms in the bulk loop, 1.6 in the writers | In the loop, a fifth is BoringSSL and almost a third is copies: from the socket, into and out of TLS, and from the page cache. No Java method has over 1%. |
| A log put | 0.21 ms in the loop, 0.21 in its writer | 45% of the writer's time is `fdatasync`, whose three device requests each put it to sleep. Checking the file's name afterwards takes 7%. |

In a cluster of one shard and 12 nodes at 800 operations/s, the nodes took 0.67 cores without their compilers. Half was the interactive loops, in which the largest item is being woken (16%), and reading slots
is 7%. So at low rates only fewer messages help. The item store is not the limit in any of these profiles, and stays.
