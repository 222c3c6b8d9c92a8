# Deletes are refused on disks that another program has filled (open)

**Found by** a reading of the code.

**Symptom.** When most nodes of one provider have no free space at all, deletes get 503 `disk_full` until space is added.

**Cause.** A delete is answered once the backup holds it, and a backup batch needs a put at every provider. Nodes do not preallocate their reserve.

**Fix.** None. Nodes would have to allocate the reserve in advance, and keep it for the backup and for compaction.
The whole reserve is about 300 MB for each node, written at its first start. A smaller one serves only the backup, and then the leader must track
writability by stream: one rejected flush now suspends all puts to a node, and deletes themselves cause flushes.

**Test.** None. The paged engine's test passes or fails on the oblivious engine with the free segment files that the nodes have left.
Variants with 2,000 deletes, with every provider full, with other shards' puts and with restarted nodes all passed.

**Attempts that failed.** None was made.
