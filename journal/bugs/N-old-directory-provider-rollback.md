# An old directory serves if one provider has rolled back too (open)

## Found by

A model that wrote none of the code, testing the fix for L12.

## Symptom

One gateway had an old disk, two had empty ones, and one provider returned to a snapshot of the old disk's age. All 30 records that had been deleted since were served.

## Cause

The last batches of the backup lack one provider's shares. `BackupEndChecker.evaluateBatches` passes an extent whose last batches do not open, unless a silent node may hold the shares.

## Fix

None yet. Three providers list authentic labels of the later batches, but the directory has nothing to compare them with. `ConfirmBackup` could record the segment's batch index, which changes the Raft log's format.

## Test

`BackupEndCheckerTest.oldDirectoryIsRefusedAfterOneProviderRollsBack`, an expected failure.

## Cost

None; the product is unchanged.

## Attempts that failed

None was implemented. Refusing whenever the last batches are unreadable was rejected by reasoning: one provider could then force the recovery of a current directory from a damaged backup.
