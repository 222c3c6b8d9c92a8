# The directory's tables

## Problem

60 million records need at most 100 bytes of memory each per replica, page table included, with no
Java object per record, and a checkpoint must not stall the shard.

## Choice

One open-addressing table of 32-byte rows serves records, fragments and idempotency keys. It is split
into 256 arrays that grow by a quarter at 80% load and are copied on the first write after a
snapshot. The page table takes 19 bytes per slot. Live entry counts and references are not stored in
checkpoints; they are recomputed on load, so they cannot disagree with the records.

## Measurements

The `Directory` class alone on the 32-core machine, which other work was loading, with G1, benchmark
record sizes and 3.9 slots per live page. "Longest apply" is for entries of 100 commands and includes
garbage collection.

| Layout | Bytes per record | Longest apply | Capture | Write | Size | Read |
| --- | --- | --- | --- | --- | --- | --- |
| 1 shard of 60 million, extents in an AVL tree | 114 | 101 ms | 149 ms | 31 s | 3,890 MiB | 149 s |
| 1 shard of 3.3 million, extents in an AVL tree | 89 | 29 ms | 28 ms | 0.8 s | 216 MiB | 2.3 s |
| 18 shards of 3.3 million in one heap, extents in a hash map; 7 shards sampled | 89 to 90, and 87 after a restart | 1 to 11 ms | 2 to 7 ms | 0.5 to 0.7 s | 216 MiB | 1.2 to 1.5 s |

The first guess was that looking up about 1,400 extents in a tree would not matter. Loading a
checkpoint does it for every record in random order, and a hash map halved that time. One giant shard
misses the memory goal, probably because G1 rounds its 10 MB arrays up to whole regions.

Those rows came from a scratch program. `simulation/run directory-cost` replaces it, and uses the
gateways' ZGC. One run at commit `14dcb3b` had 60 million records in 32 shards, in one 12 GiB heap on 16 cores:

| Measure | Mean | Maximum |
| --- | --- | --- |
| Heap | 90 bytes per record, 5.4 GB | |
| Checkpoint of one shard | 103 MiB | |
| Capturing it, on the shard's thread | 3 ms | 28 ms |
| Writing and syncing it, on another thread | 0.34 s | 0.40 s |
| Reading it at a restart, from the page cache | 0.52 s, or 17 s for all shards | 0.66 s |
| Applying 100 stores while the tables grow | 0.09 ms | 23 ms |
| Applying 100 stores during a checkpoint | 0.8 ms | 10 ms |
| Garbage collection pause | | 0.13 ms |
