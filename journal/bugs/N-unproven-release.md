# Extents were deleted, and children activated, on a batch that one provider could lose

## Found by

A model that wrote none of the code, reading the fix for L23. Reproduced in unit tests, not on a cluster.

## Symptom

After the loss of the last backup batch, `recover` reported no damage and restored a directory that named deleted extents, or a parent that did not know of its active child.

## Cause

Only deletes of records waited for the proof of their batch.

## Fix

`ExtentDeleter`, `OrphanCollector` and every step of a split wait for `awaitProvenBackup`.

A node that is low on space cannot wait for a new batch, which may need that space, and deletes the extents whose release is confirmed. So a leader
proposes `ConfirmBackup` only for a proven position. A confirmation of release 0.3.0 is not proven, but that release had already deleted those extents.

## Test

`BackupEvidenceTest.extentIsDeletedOnlyAfterItsReleaseIsProven`, `nodeThatIsLowOnSpaceKeepsAnExtentWhoseReleaseIsUnproven` and `ResultHandoverTest.childIsActivatedOnlyAfterTheFreezeIsProven`.

## Cost

Each of those waits takes one more period of 50 ms, also during a cutover. A confirmation comes one or two periods later. Not measured.

## Attempts that failed

With the later confirmation alone, an idle shard proved its full backup by a marker, which stayed until the next one. An empty log entry now causes a batch.
