# `recover` printed a time later than stores that it lost

## Found by

A model that wrote none of the code, testing recoveries under load.

## Symptom

Stores acknowledged 5 to 167 ms before the printed time gave 404 after a recovery. The total loss stayed under 1 s.

## Cause

The worker thread stamped each batch when it sealed it, but the shard thread had chosen the contents earlier. A batch that ends before the tail, and a full backup, lack even more of the stores that precede the sealing.

## Fix

The shard thread chooses the time. A log or fallback batch gets the time at which the leader applied the first log entry that the batch lacks, or the present time if it lacks none. A full backup gets the time of its snapshot. If an earlier leader may have acknowledged that first log entry, the batch gets no time, and `recover` keeps that of an earlier batch. It does the same for a batch that it applies only in part.

## Test

`BackupTimeTest`, for a partial log batch of the same and of a new leader. Fallback batches use the same method. They, full backups and the wait in the worker's queue have no test of their own.

`BackupTest.statusCountsALostBackupCopyUntilTheNextFullBackup(false)` failed once with this fix (a backlog of 3, not 1), and the cause is unknown. It then passed 59 runs with the fix and 109 without. Only a recovery uses the time of a batch, and that test runs none.

## Cost

One clock reading for each log entry. The printed time can be earlier than necessary, and is 1970 if no restored batch has a time. Batches that older releases wrote keep their late times until the next full backup.

## Attempts that failed

None.
