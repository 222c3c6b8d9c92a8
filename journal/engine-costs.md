# Costs of the engine against its model

**Problem.** The engine was chosen on a model's counts. A first real run wrote 23 to 35 KB per operation where the model has 18,
and a real run cannot separate the engine's traffic from the nodes' own writes and from stalls.

`tools/simulation/run engine-cost --workload W --pad-format F [--records N]` runs the production classes in virtual time: one shard, 4+2 stripes,
13,125 operations/s, a cache of 5%, and nodes in memory. It counts the bytes of requests, so a node's headers and erasure are absent, as in the model.
It loads the records, runs one pad cycle or 35 s if that is more, and then counts 0.75 steps per block. `load` is the second half of the growth from empty.

## Results

Each cell is the engine's count and then the model's for the same number of records, from one seed. Disk writes exclude the backup, which the model lacks. The
engine's stored bytes include it.

| Workload, pads | Records | Hit rate | Steps/op | Random reads/op | Bulk reads, KB/op | Disk writes, KB/op | Backup, KB/op | Stored per live byte |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hospital`, seeded | 100,000 | 0.80, 0.81 | 0.63, 0.61 | 3.32, 3.32 | **5.7**, 4.5 | **12.6**, 10.9 | 0.23 | **6.7**, 5.3 |
| `uniform`, seeded | 100,000 | **0.047**, 0.063 | 2.51, 2.46 | 13.2, 13.3 | **22.5**, 18.4 | **45.5**, 38.4 | 0.42 | **6.9**, 5.5 |
| `load`, seeded | 100,000 | | 2.55, 2.65 | **0.55**, 0.66 | 28.8, 26.6 | 57.5, 54.8 | 1.04 | 4.6, 4.4 |
| `hospital`, full | 50,000 | 0.81, 0.80 | 0.63, 0.62 | 3.31, 3.30 | **7.6**, 6.6 | 20.6, 19.1 | 0.22 | 23.3, 22.3 |
| `uniform`, full | 50,000 | **0.047**, 0.060 | 2.47, 2.45 | 13.3, 13.3 | **29.9**, 26.4 | 68.5, 62.9 | 1.27 | 24.9, 22.8 |
| `load`, full | 100,000 | | 2.55, 2.65 | **0.55**, 0.66 | 43.6, 41.9 | 106.4, 105.9 | 1.04 | 13.9, 13.8 |

Bold counts differ from the model's by over 10%. Two runs with full pads have 50,000 records, because 100,000 need about 7 GB of heap and
4 were available. No run had the 3,750,000 records of a full shard, for which the model writes 16.9, 55 and 96 KB with full pads.

## Why the counts differ

**Jobs at the closing provider** cause the excess of bulk reads and disk writes. They weigh most with seeded pads. Three causes add up, which I
put into the model one by one, for `hospital` with seeded pads:

| Model | Closing slots written per step | Bulk reads, KB/op | Disk writes, KB/op |
| --- | --- | --- | --- |
| As it is: N = 258,048, 32 partitions, T = 0.030 N | 9.47 | 4.5 | 10.9 |
| 64 partitions. The engine's N is 262,144, exactly where their number doubles. | 10.01 | 4.7 | 11.1 |
| Also arrays of whole stripes, a multiple of 64 slots | 10.25 | 4.9 | 11.4 |
| Also the engine's T = 0.026 N | 10.99 | 5.4 | 12.2 |
| The engine | | 5.7 | 12.6 |

The engine's T is shorter because its cache is 4.8% of the ciphertext, and 1 MiB of those 10 MB is reserved for the lag of paced jobs
([engine-pacing.md](engine-pacing.md)). With all three, the model is within 4% of the writes and 7% of the bulk reads. The reserve and the rounding are fixed amounts,
so they should fall below 1% on a full shard; that is calculated, not measured.

**Stored bytes.** Before the backup existed, `hospital` with seeded pads stored 5.1 per live byte. The backup adds 1.5, since each of the four providers has three copies of its share.

**Random reads of `load`** are the 8 reading steps of each round, and a round leaves every 6 ms instead of the model's 5.

**The hit rate of `uniform`** is about the cache's fraction of the records, as expected. I did not find out why the model's is higher.

## Wrong guess

I first took the excess for the rounding of arrays alone. With 32 partitions that adds only 0.6% to the closing provider's writes.

## Searching for fewer bytes

On one machine the disk limits full pads, and the engine writes about 1.5 times the paged one's bytes. The model counted `hospital` on 103,000 records with a cache of 5%, one seed for each row.

| Change to the row of 32 partitions and T = 0.030 N | Hit rate | Steps/op | Disk KB/op | Cost |
| --- | --- | --- | --- | --- |
| None | 0.804 | 0.609 | 17.9 | |
| T = 0.026 N; and 64 partitions, as the engine has at this size; 16 partitions | 0.81 | 0.60 | 18.1; 18.9; 17.7 | |
| T = 0.033 N; 0.036 N | 0.799; 0.788 | 0.619; 0.639 | 17.8; 17.9 | Pinned blocks fill the cache. |
| T/2 dirty blocks instead of T/3, and twice the retained log | 0.802 | 0.606 | 17.9 | A cold refill reads 24% more. |
| The same, with rounds of m + sqrt(m) steps | 0.787 | 0.598 | 17.7 | Five times as many fetches wait for a second round. |
| Levels every 4 and 16 cycles; 3 and 15 | 0.80 | 0.61 | 17.8; 18.0 | |
| `dummy_ratio` 2.5 | 0.804 | 0.610 | 17.1 | 28% more space |
| Slots of 512 bytes | 0.800 | 1.088 | 15.9 | 1.8 times the steps, and so the reads and the directory's entries |

**The parameters are at a flat optimum.** I expected longer-lived dirty blocks to absorb more overwrites of the working set. They do, but they displace cached blocks, and the added misses cancel the gain.

Real clusters then ran four variants in rotation, three times each: 310,000 records, 15 s after loading a window of 14 s at 15,000/s, then 13 s saturated. Cells give each run. An asterisk marks over 4 cores of steal.

| Variant | Store p99 at 15,000/s, ms | Saturated, thousand/s | Its KB/op | Its fetch p99, ms |
| --- | --- | --- | --- | --- |
| As it is | 146, 58, 64* | 32.5, 35.1, 25.2* | 24.2 to 25.7 | 207, 191, 199* |
| Half as many partitions | 107*, 82, 121* | 28.1, 38.4, 17.2* | 23.0 to 23.6 | 389, 237, 364* |
| Nodes commit bulk writes at once, not in turn | 21, 129, 107 | 34.4, 34.4, 37.4 | 24.3 to 24.6 | 182, 211, 174 |
| Both, and 64 KiB of bulk in the device's queue | 1,093, 79*, 444; two runs refused requests | 34.2, 28.7*, 28.4 | 23.0 to 23.3 | 383, 293*, 574 |

None was adopted. Fewer partitions save 4% of the bytes, but each job then takes twice as much of the lag, and misses wait for it.
**The tail follows the disk's state, not the variant.** The only window in which a write took 0.3 ms had a p99 of 18 ms for fetches and 21 for stores. With 1.1 to 4.7 ms per write, at the same 400 MB/s, the store p99 was 58 or more.
These windows follow the load's 26 GB closely, so they may still pay for its write-back on the host. That was not tested.

## Fewer slots for each step

A real cluster of 310,000 records took 0.65 to 0.68 steps per operation at any rate, and wrote 10.8 closing slots for each; a full shard writes 8.4.
Sizes follow from a formula, so these rows are calculated, for N = 270,336, T = 7,040 and a lag of 3,520. The formula gave 10.88 where the engine counted 10.8.

| Change, by itself | Slots per step, of 16.5 | Kept |
| --- | --- | --- |
| Closing partitions from sqrt(N)/10 instead of sqrt(N)/8: 32 for 64 here | -0.76 | Yes. This size is just above a doubling, so it gains most; a full shard keeps 256 and gains nothing. |
| The pad providers' jobs take turns | 0 | Yes. It allows the row above. |
| The exact Poisson tail instead of Bernstein's bound | -0.20, and -0.12 beside the first row | No; under 1% of the bytes. |
| Levels every 4 and 16 cycles | -0.21, and a fifth less at level 2 | No. Returned slots then take 18 periods, and `ProviderLossTest` and `RefreshTest` missed their limits. |
| `dummy_ratio` 2; 2.5 | -0.62; -0.99 | See [the comparison](one-machine-steady-state.md). |

**Why fewer partitions had raised the fetch p99.** That experiment halved the pad partitions too. The three pad providers share a clock, so their jobs were due together, and took
about two thirds of the lag. Jobs finish in order, so the closing jobs waited behind them. In turns, the largest delay is one level 2 job, which is less than before at every size.

**Round sizes** now have eight values per power of two from 16 on. At 5,000 operations/s, 11.3 missed blocks per round needed 18 steps and got 20.
They also fall after 2 s that need a quarter of them, instead of after up to 30 s.

### The order of write-backs

Write-backs were two fifths of the steps. The dirty blocks' budget of T/3 was mostly filled by records that are stored once, which pushed out those that are stored again and again.
So a block that replaces a dirty one now waits in a second queue, until it is old or the first is empty. A model of the two queues alone counted write-backs per operation, at this size:

| A block waits if the block that it replaces was | Age limit T | 1.85 T | 3 T |
| --- | --- | --- | --- |
| One queue | 0.284 | | |
| Pinned | 0.260 | 0.239 | 0.225 |
| **Dirty** | 0.267 | **0.252** | 0.241 |

The first row gains more, but would let the count of steps show whether a stored record had just been missed. The age limit grows by at most 16,384 cells, because a cold refill reads the whole log.
So a full shard gains little. I first rejected the change for its risk: with two cursors, a checkpoint can restore a reused block number as dirty after its write-back. Three tests fail without the rule against that.

With all changes of this section and `dummy_ratio` 2.5, `engine-cost --records 103000` fell from 0.621 to 0.600 steps and from 20.1 to 18.0 KB per operation, backup included. The stored bytes rose from 22.5 to 27.5 per live byte.

### Options that were not built

| Option | Gain | Why not |
| --- | --- | --- |
| Arrays as XOR retrieval tables, whose dummy slots take no space | About 17% of the slots | Three reads for each slot, and the nodes' reads limit separate machines. |
| Cover reads of live slots at level 2, with a second read that hides the repetition | 6% | It doubles that level's reads. |
| Rebuild a partition when its dummy slots run out | None | Separate bounds for blocks and reads need more slack than the joint one. |
