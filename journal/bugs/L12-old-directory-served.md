# A slightly old directory was taken as current

## Found by

A model that wrote none of the code, testing the operator's procedures.

## Symptom

On one old and two empty gateway disks, deleted records returned and stores vanished. The leader then deleted the backup that had them.

## Cause

The leader compared only the position at which each backup extent starts. The positions of an old directory also rise while its leaders wait, and overtake the backup's.

## Fix

Every leader reads the last batches of the newest log segments before it serves (`BackupEndChecker`, `LastBatchReader`), and compares their last log entries
with its own by epoch and sequence. The first leader after a gateway's start also reads the newest fallback batches, and waits for silent nodes that may hide the end.

Twins: all gateways restored from snapshots take the same path. So does a paused member beside two wiped ones, which is why the check is not limited to starts. Further shares in an open data or log extent
are no evidence, because every failed leader leaves some; the log entries that committed them are in the backup.

## Test

Four tests in `RollbackDetectorTest`, from `segmentThatContinuesPastTheDirectoryProvesTheRollback` on.

## Cost

A change of leader takes two more round trips for each of usually one or two segments, and lists their labels. The time on a large shard was not measured.
Providers see a read of at least 16 slots of the backup. No format changes.

## Attempts that failed

Comparing share counts with the last confirmation was rejected by reasoning: a batch has any number of log entries, so the bound misses seconds of writes.
