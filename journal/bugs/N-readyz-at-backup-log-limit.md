# `/readyz` failed at the backup's log limit, although fetches were served

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

While a provider failed every full backup, `/readyz` was 503 and `status` exited with 5. A load balancer would have turned a refusal of writes into an outage of reads.

## Cause

The [limit on the log](N-backup-growth.md) interrupts the backup, and a leader with an interrupted backup reported that it refused all requests.

## Fix

Once a full backup has failed, an interrupted backup is a write fault. The shard counts as served, and `/readyz` at its leader names the fault.
`status` is degraded and says that the shard refuses stores and deletes. The missing full backup also counts as a backup extent that lacks a copy, which blocks `safe-to-stop`.

Key retirement and the erasure time count such a shard as served. Neither advances wrongly: the shard reports its backup's key generation, and the nodes still list its last full backup.

Twin: the same holds for any other interruption, as after a recovery. Before the first failure, the shard still counts as starting.

## Test

`BackupGrowthTest.logStopsGrowingWhileFullBackupsFail`, its two `blockedBackup` tests, and `ClusterReportTest.blockedBackupIsDegradedAndNamed`.
`ErasureTrackerTest.timeWaitsForTheDeletionOfOlderBackups` shows that a listed backup stops the time.

## Cost

A leader's status has one more field, which release 0.3.0 ignores.

## Attempts that failed

None.
