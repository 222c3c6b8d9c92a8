# Stores, a drain or a restart filled a provider until deletes were refused

**Found by** models that wrote none of the code, testing storage and disk faults.

**Symptom.** Deletes and most fetches were refused until an operator added space.

**Cause.**

1. The space budget took two nodes of one machine for a write quorum.
2. A drain was accepted without a look at the space, although fewer machines can double the bytes.
3. A restarted node counts deleted extents as live. Deleting them again waited for a backup batch, which needed their space.

**Fix.**

1. `SpaceBudget` sums spare space by machine. The quorum checks do so through `PeerGroup`.
2. `SpaceCheck` refuses a drain whose shares do not fit in the new layout. That covers the replacement of a provider.
3. `OrphanCollector` deletes an orphan at a node that is low on space without a new batch, if the confirmed backup holds its release.

4. Later stores could take the space of an accepted drain. `ProviderSpace` counts the bytes that a drain or a narrower layout will add as used.

**Test.** `DiskSpaceTest`, `SpaceCheckTest` and `BackupTailReleaseTest`.

**Cost.** A drain into too little space is refused even if the drained node is dead. Speed was not measured.

**Attempts that failed.** None. Not tried: a space check for PostgreSQL.
