# Stores refilled a shard to a size for which the provider no longer had space

**Found by** a model, in a script that fills a provider's file systems after deletes. The same shard admitted stores before a restart, and refused them after it.

**Symptom.** After deletes, and then a drain or a lower capacity, a shard admitted stores up to its earlier block count. Its arrays then outgrew the nodes, and a job that finds no space stops the shard.

**Cause.** `GrowthLimit` admits stores below the leader's highest block count, so that deletes make room at once. That count never fell.

**Fix.** The leader keeps the estimate for that count, and drops the count once the estimate exceeds 90% of a provider.

**Test.** `RepairTest.deletedRecordsMakeNoRoomOnceTheCapacityHasFallen`. Without the fix, a node of 48 MiB held 52 MiB when the test stopped.

**Attempts that failed.** The test first required only that overwrites succeed, and passed without the fix, because the in-memory nodes do not enforce their capacity.
