# An old directory served if one provider had rolled back too

## Found by

A model that wrote none of the code, testing the fix for L12.

## Symptom

One gateway had an old disk, two had empty ones, and one provider returned to a snapshot of the old disk's age. All 30 records that had been deleted since were served.

## Cause

The last batches of the backup lacked one provider's shares, and `BackupEndChecker` passed an extent whose last batches did not open.

## Fix

The [trailers](L12-old-directory-served.md) show the end of the backup in any one node's listing. A backup that 0.3.0 wrote has none, so [a narrower gap](N-backup-without-trailers.md) remains until the first leader of 0.4.0 has served.

## Test

`BackupEndCheckerTest.oldDirectoryIsRefusedAfterOneProviderRollsBack`.

## Cost

That of the trailers.

## Attempts that failed

Both were rejected by reasoning. If unreadable last batches caused a refusal, one provider could force the recovery of a current directory.
A batch index in `ConfirmBackup` says nothing about the batches since the confirmation, and replicas of 0.3.0 could not decode it.
