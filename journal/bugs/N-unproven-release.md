# Extents were deleted, and children activated, on a batch that one provider could lose

## Found by

A model that wrote none of the code, reading the fix for L23. Reproduced in unit tests, not on a cluster.

## Symptom

After the loss of the last backup batch, `recover` reported no damage and restored a directory that named deleted extents, or a parent that did not know of its active child.

## Cause

Only deletes of records waited for the proof of their batch.

## Fix

`ExtentDeleter`, `OrphanCollector` and every step of a split wait for `awaitProvenBackup`.

A node that is low on space still deletes extents whose release is only confirmed, because the proof may need that space.

## Test

`BackupEvidenceTest.extentIsDeletedOnlyAfterItsReleaseIsProven` and `ResultHandoverTest.childIsActivatedOnlyAfterTheFreezeIsProven`.

## Cost

Each of those waits takes one more period of 50 ms, also during a cutover. Not measured.

## Attempts that failed

None.
