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
