# Write streams

## Problem

The write-ahead log's puts are small, and clients wait for them. Flushes and log pads are six times their bytes. In
0.1.0 all would share one connection, one event loop at each end, one writer thread, one `fdatasync` and one file, in
which shares that live 2 s lie between shares that live for minutes.

## Method

One real node got the traffic that three shards at full load were expected to send it, with Poisson arrivals. Per second:
1,000 gets of 2 to 8 shares of 3,072 bytes, 125 log puts of 8 to 17, 37.5 pad puts of 64 and 150 data puts of 32 to 64.
Log extents were deleted after 2 s and data extents after 11 s. Windows were 12 s (6 s for gets alone) after 26 s of warm-up.
CPU time and voluntary context switches are from `/proc`, and bytes from the node's `block_bio_queue` events.

The 32-vCPU development machine had a load average around 50, and the same build's CPU time varied from 247 to 392 µs
between runs. So builds ran side by side, three times. **No latency was measured.** The disk is ext4 without a journal.

## Results

| | Before (`154f457`) | After (`8e8e4d5`, young generation of 128 MiB) |
| --- | --- | --- |
| CPU µs per get, gets alone | 299, 249, 278 | 169, 134, 167 |
| Context switches per get | 2.4 | 0.8 |
| CPU µs per request of the mix | 392, 339, 365 | 326, 275, 316 |
| Context switches per request of the mix | 2.4–2.7 | 1.8 |
| Files, for about 265 MiB of live shares | 384 MiB | 296 MiB |
| Resident memory | 445–501 MiB | 248–332 MiB |
| Device bytes per share byte | 1.050–1.053 | 1.059–1.061 |

By themselves, in single runs that were not side by side:

| Change | Effect |
| --- | --- |
| Files and a thread per stream (`42b6e0d`) | All of the gain in space. 0.15 more context switches per request. |
| A bulk connection (`5468971`) | 0.2 more context switches per request. |
| Cached gets on the event loop (`8e8e4d5`) | A get fell from 212 to 115 µs, and from 2.4 to 0.85 context switches. |

**Separate streams write 0.9% more, not less.** Puts of different streams no longer share a sync. The guess was that
the cleaner copied much, but in this window, with unlimited space, the old one had nothing to do. It does once data outlives
half of the erasure timeout, or space is short. In `WriteStreamsTest`, which has both, one shared stream writes up to 1.25
times the shares' bytes, and separate streams under 1.03. Separate files are not enough: near the reserve, the cleaner
picks the emptiest file, which is a log file about to empty. That wrote 1.50 times, until it skipped such files for 60 s.

## Where the other 6% go

| Bytes beyond the shares | Share | Source |
| --- | --- | --- |
| Chunk headers: a label and a checksum per share | 0.7% | Computed |
| Summaries; short-lived files have none | 0.4% | Computed |
| Padding of each commit to 4 KiB | 2.0% | The rest of the measured 3.1% |
| The inode block, in about four of five syncs | 2.9% | Measured |
| Zeroing, preallocation and compaction | 0 | |

Padding and inode are per sync. A whole cluster of 24 nodes and 30,000 records at only 6,000 operations/s made 4,250 syncs a
second, and inode blocks were 14.5 of its nodes' 196 MB/s. The backup made 800 of those syncs, of 12.5 KB each.

File system bytes per synced write of 40 KiB, on a loop device:

| ext4 | Appending | Overwriting |
| --- | --- | --- |
| With a journal | 20,627 | 67 |
| Without | 4,176 | 3,989 |
| Without, `lazytime` | 4,176 | 4,056 |

Without a journal, `fdatasync` writes the inode for its new modification time. `O_DSYNC` and `O_DIRECT` did not avoid that.

## Tried or considered, and not adopted

| Option | Result |
| --- | --- |
| At most one data sync per 20 ms | 1.048 instead of 1.060 bytes per byte, and 0.24 fewer context switches per request (one run). It delays every flush, and the clients of a 0.1.0 gateway. Larger flushes save the same syncs, and messages too. |
| Direct I/O with 512-byte padding | Not built. The disk's physical blocks are 4 KiB, so a torn write could damage an acknowledged commit. |
| `sync_file_range`, then a cache flush through another file | Not built. It would skip the inode, but no file system promises that it is durable. |
| One segment size of 4 MiB | Not built. A node of 1 TB would need 262,144 descriptors. |
| Less inlining (`FreqInlineSize=70`, `InlineSmallCode=800`) | The optimizing compiler took 2.3 instead of 4.1 s per node. Later requests cost from 4% less to 10% more. |
| A class data archive | A start took 1.1 instead of 1.8 s of CPU time. Writing the archive takes 1.2 s at exit, and only later starts gain. |
| `io.netty.jfr.enabled=false` | No change in the start's CPU time. |
| A young generation of 32 MiB | 196 MiB resident, but a pause of 3 ms twice a second on each of the 16 nodes that a read round waits for. |

## Bugs found

`DiskSpaceTest` found both once the log used its streams.

- **Files filled the whole capacity while 2.8 of 32 MiB were free files of the other size.** A stream took those only when it
  could create none. It now takes them before it grows into the reserve.
- **An idle node stayed low on space.** Unused log pads pinned mostly dead files, which the cleaner skipped for 60 s. While space
  is low it now skips them for 3 s. Not skipping them at all made a low node copy a log that was still being written.

## Decisions

**Two connections, not one per stream.** Listings, deletes, repairs and backup puts stay on the bulk connection, because the
backup compares listings with the puts sent before them. Only log puts can be overtaken. The inventory already skipped
extents with an unanswered put, and a put that trails its extent's delete leaves an orphan, which the next listing finds.
At the node, listings and deletes wait for all four queues, so the write-queue probe covers them all. The gateway tracks
lost puts per stream: otherwise replies in one stream would hide a hung one.

**The handshake is a probe with a reserved request id.** A node of 0.1.0 closes the connection on any unknown frame,
which a gateway could not tell from a crash. It does answer a probe.

**`preadv2(RWF_NOWAIT)`, not a memory map.** A page fault would block the event loop, and with it probes and log puts. Of the
loop's remaining time, about 60% is in the kernel, half of that in waking and switching threads.
