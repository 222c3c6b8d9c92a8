# A slightly old directory was taken as current

## Found by

A model that wrote none of the code, testing the operator's procedures.

## Symptom

On one old and two empty gateway disks, deleted records returned and stores vanished. The leader then deleted the backup that had them.

## Cause

The leader compared only the position at which each backup extent starts. The positions of an old directory also rise while its leaders wait, and overtake the backup's.

## Fix

Each backup batch with log entries, and each marker, has a trailer: one more label, which encodes the position and a checksum of the last log entry (`BatchTrailer`).
Before it serves, every leader lists the labels of the newest log segments, fallback batches and markers, and compares their last trailers with its own log entries (`BackupEndChecker`).
Extents of 0.3.0 have no trailers, so their last batches are read from all four providers (`LastBatchReader`).

A newer segment may be on nodes that the directory does not name. So the first leader after a gateway's start waits until, at three providers, the silent nodes cannot be a write quorum.
Drained nodes do not count. No rule can do without that wait: a restored disk equals a crashed one, and the nodes that answer hold the same bytes in both cases.

Twins: all gateways restored from snapshots take the same path. So does a paused member beside two wiped ones, which is why the check is not limited to starts. Such a member [waits for silent nodes too](N-silent-backup-holders.md).
Further shares in an open data or log extent are no evidence, because every failed leader leaves some; the log entries that committed them are in the backup.

## Test

`RollbackDetectorTest`, from `segmentThatContinuesPastTheDirectoryProvesTheRollback` on; `UndetectedRollbackTest.oldDirectoryWaitsWhileAllHoldersOfANewerSegmentAreDown`;
`BackupEndCheckerTest.batchesWithoutTrailersAreRead`.

## Cost

One more share at each provider for each batch, which doubles the backup pages of a batch of one page. A fallback batch spends one more pad. A change of leader takes one more round trip for each of usually
one or two segments; the time on a large shard was not measured. After a gateway's start, its shards wait while two providers each have two machines down.

## Attempts that failed

- Comparing share counts with the last confirmation was rejected by reasoning: a batch has any number of log entries, so the bound misses seconds of writes.
- Reading the last batch was the first fix. It needs all four providers, which caused [one miss](N-old-directory-provider-rollback.md) and [one outage](N-restart-two-nodes-down.md).
