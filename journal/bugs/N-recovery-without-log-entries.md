# A recovery from a backup without log entries lost against an old disk

## Found by

A model that read the code. It was reproduced in a test, not on real programs.

## Symptom

A gateway that returned with a disk from before the third recovery replaced the recovered log.

## Cause

The seed's [range of terms](N-slow-clock-seed.md) came from the backup's log entries. A full backup has no term.

## Fix

Each recovery skips 2^32 log positions, so the backup's last position bounds the number of earlier recoveries. The seed uses a range after that number too.
A missing or damaged backup [remains open](N-second-recovery-without-backup.md).

## Test

`GroupSeederTest.thirdSeedFromABackupWithoutLogEntriesReplacesAnOldDisk` and `BackupTest.backupShowsTheNumberOfEarlierRecoveries`.
The second fails if the restorer reports no recoveries.

## Cost

None.

## Attempts that failed

None.
