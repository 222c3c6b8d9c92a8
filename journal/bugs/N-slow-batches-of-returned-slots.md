# Records stayed unreadable for long after their provider had restored them (fixed)

**Found by** seed 106029 of the oblivious simulation, on 8fce943b.

**Symptom.** A provider withheld all slots for 5 s, during the refresh that follows `recover`. Thirty seconds after it had restored them, 2,754 blocks were still unreadable. No record was lost.

**Cause.** The 61,279 missing slots took four batches, of 10 to 14 s each. The steps that end a batch were taken only while no job was unfinished.
That is never so during a refresh, and otherwise left the jobs idle between two rounds.

| Change | Measured on that seed, with 20,480 blocks |
| --- | --- |
| The steps are taken until a job is late. | A batch takes 4 s. The seed passes, but its next episode withheld 83,670 slots, which took 25 s. |
| A batch has twice the shard's blocks, up to 65,536 slots. | Calculated: 2 and 3 batches instead of 4 and 6. It takes up to 66 MB instead of 17. |

**Tests.** `ProviderLossTest.refreshDoesNotPreventTheStepsThatEndABatch`, and `allRecordsAreReadableAgainWhenTheProviderRestoresItsData` for the size.

**What remains.** A full shard's total loss still takes 64 batches or more. Two steps per returned slot, one in the slot's partition and one in a random partition, would need no batches. That was not built.
