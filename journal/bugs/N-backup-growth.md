# The backup grew without bound while a provider failed its writes

## Found by

A model reading the journal, as a part of A16. Reproduced in unit tests, not on a cluster.

## Symptom

While one provider failed every full backup, the others kept the whole log, and the aborted full backups and the fallback pads of every earlier leader. Failed log segments stayed too.

## Cause

Only a complete full backup made any of them garbage.

## Fix

- `BackupLogLimit` stops the log, and so refuses writes, after three full backups have failed while the log had over 8,192 pages plus 16 snapshots. Earlier leaders' segments count. Each new leader adds the log of its own three attempts.
- `AbortedBackupFinder` deletes earlier leaders' full backups that never reached their last batch, except the newest four. One that failed in its very last batch looks complete, and stays.
- Once a full backup has failed and the log is durable up to the leader's start, all pads but its current ones are deleted.
- A leader deletes its segments that have no durable batch.

Open: the log that each new leader adds has no bound over many changes of leader. Stopping it at once would refuse writes after a takeover even when the provider has recovered.

## Test

`BackupGrowthTest`. `changesOfLeaderAddNoLogBeyondTheLimit` is an expected failure.

## Cost

A shard whose full backups keep failing refuses writes sooner than its disks would fill. The next full backup is then written without pauses.

## Attempts that failed

None.

The paged engine and those tests are deleted. The open part remains in the oblivious engine, as an expected failure in `BackupOutageTest`.
