# The CPU time of jobs and rounds

## Problem

With 24 nodes on a quiet machine, gateways took 286 µs per operation and nodes 162, where a prototype of the same traffic took 110 to 125 in all.
`perf` sampled the leader of one shard of 100,000 records at 10,000 operations/s, on five shared vCPUs. [The nodes' part](node-write-path.md#what-is-left) has its own entry.

| Job threads, 0.67 cores | Share |
| --- | --- |
| AES-SIV: the CMAC; the CTR | 24%; 10% |
| Dummy slots and pads | 9% |
| System calls, most of them loopback TCP | 19% |
| TLS | 11% |
| Copying puts from the heap into pooled buffers | 4% |

| Shard thread, 0.60 cores | Share |
| --- | --- |
| Applying commands to the directory | 23% |
| System calls | 15% |
| Listing a round's slots, which includes their positions | 10% |
| Opening slots | 8% |

## Positions in batches

A warm benchmark had given 73 ns per position, and the profile implied over 1 µs. A round takes each slot from another array, whose tables are not in the processor's cache, and the 24 loads of one rank wait for each other.
A round's ranks now pass through each Feistel round together, so their loads overlap. The positions are the same.

A benchmark drew random arrays and ranks, and overwrote 1 MiB of other memory between batches. Cells are CPU ns per position, from one run.

| Arrays; slots in each | Batch | One by one | Together |
| --- | --- | --- | --- |
| 300; 8,000 | 40 | 997 | 506 |
| | 120 | 388 | 236 |
| 2,200; 30,000, like a full shard | 40 | 2,661 | 805 |
| | 120 | 2,366 | 733 |

By calculation, that saves a full shard's thread 0.07 cores at 13,125 operations/s.

## Not changed

A put of 512 KiB leaves in eleven system calls, because Netty encrypts only up to the channel's high-water mark of 64 KiB. The guess was that each call's wake-up of the node is costly.
With marks of 64, 256 and 1,024 KiB side by side, `NodeLoadDriver` took 86, 86 and 88 ms/s at 40 MiB/s, and the node's bulk loop 95, 98 and 95. That machine was busy, so an idle one may differ. The default stays.

The rest of the job threads' profile is the JDK's AES and the kernel. These were estimated from it, and not built:

| Option | Most that it could save of the job threads' time |
| --- | --- |
| Dummy slots from the JDK's AES-CTR, not from ECB | 4% |
| Parity and the copy to pooled buffers after each stripe, while it is in the cache | 3% |
| Sealing 32 slots at once, not 16 | 1% |

A larger gain needs fewer slots per operation, or a faster MAC. The JDK runs AES-ECB one block at a time without AVX-512, and has no AES-GCM-SIV.
