# A new leader starts the replacement delay again (open)

**Found by** porting the paged engine's tests of repair.

**Symptom.** A node dies, and the leader changes 40 s later. Its pieces are still not replaced after 70 s, with `node_replacement_seconds` at 60.

**Cause.** `RepairSelector` has the time in memory. The jobs of a shard in use avoid the node anyway, and `status` reports the backlog.

**Fix.** None. The directory would have to record since when a node is unreachable.

**Test.** `MachineRedundancyTest.newLeaderContinuesTheDelayBeforeAReplacement`, an expected failure.
