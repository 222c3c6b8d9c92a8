# An empty directory served before the shard's nodes had started

## Found by

A model that wrote none of the code, testing the operator's procedures.

## Symptom

Gateways with lost disks answered 404 for all records, and wrote a backup of their own, after which `recover` failed.

## Cause

A leader served once one node of each provider had listed nothing unknown and the others were silent, or once any majority had. None of those nodes need hold the shard.

## Fix

`ListingCoverage` also requires two providers whose unlisted nodes cannot be a write quorum. If the directory names a listed node as a replica, only the listings that are still
expected count as missing. That also covers the twins: quick empty listings that beat the long ones, and drained nodes without extents.

For backups that the bug has damaged, `recover` notices the second history, replays from each full backup, and restores the result with the most records. It reports that as damage, since
writes of the other history are lost. The other history's data extents do not stop the recovered shard.

If the second history has overtaken the first in positions and extent numbers, the first looks like garbage. So `recover` also replays each older full backup that write quorums of all providers hold.
It reports damage if that directory has another extent under one of the newest's numbers, or shares no extent and no record version with it while all providers still list its own. `--accept-damage` then restores the newest history.

## Test

`RollbackDetectorTest.emptyDirectoryWaitsForNodesThatMayHoldTheShard` and `BackupTest.secondHistoryOfAnEmptyDirectoryIsReportedAndSkipped`; `UndetectedRollbackTest`, with a control for true garbage.

## Cost

A new cluster or child shard does not start while two providers each have two machines down. `recover` reports a false second history if two nodes of every provider
return with a whole old state just before it runs.

## Attempts that failed

A rule that compared only extents, and accepted any one holder, reported a second history in the stored data of 0.3.0.
