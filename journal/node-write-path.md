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

The disk's own limit was not measured: no run exceeded about 170 MiB/s.
