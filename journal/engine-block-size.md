# Should the oblivious engine offer blocks of 512 bytes?

**Problem.** A record takes at least one slot of 1,024 bytes in each of its arrays, so small records take 94 times their bytes with full pads.

The counts are the model's, for 103,000 records of `hospital` with full pads and equal partitions. Nothing was timed.

| Slot | Steps/op | Disk writes, KB/op | Stored per live byte | The same for records that fit either block (calculated) |
| --- | --- | --- | --- | --- |
| 1,024 bytes | 0.61 | 17.9 | 21.8 | 94 |
| 512 bytes | 1.09 | 15.9 | 18.8 | 47 |
| 1,024 bytes, seeded pads | 0.61 | 10.8 | 5.1 | 22 |

The last row is from the model's run of 100,000 records.

**Decision: no.** For `hospital`, the smaller block saves 11% of the writes and 14% of the space, and costs 79% more steps. Each step is 5.4 random reads
and work on the shard thread, and the directory grows with the block count. Only a store of records under about 450 bytes would halve its space and writes,
and `pad_format = "seed"` gains it twice that with no new format. The size is also a constant of the log, the slot cipher's batches and the masks,
so a setting would double the formats that must stay readable. Reconsider it if a user has such records and must keep full pads.
