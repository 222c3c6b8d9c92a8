# A recovery that could read no backup lost against an old disk

## Found by

A model that read the code. It was reproduced in a test, not on real programs.

## Symptom

After two recoveries and a third with `--accept-empty-shard`, a gateway returned with a disk from before the third. Its log replaced the recovered one, and an acknowledged entry was lost.

## Cause

The seed's [range of terms](N-slow-clock-seed.md) came from the backup. Without one it was the first range. With `--accept-damage`, an older backup hid later recoveries in the same way.

## Fix

A seed whose backup is missing, damaged or [without log entries](N-recovery-without-log-entries.md) assumes 100 more recoveries than the backup shows.

Still open: if an earlier seed has skipped those ranges too, and a further recovery is hidden, a disk from after that one can win.

## Test

`GroupSeederTest.thirdSeedWithoutABackupReplacesAnOldDisk` and `seedFromADamagedBackupExceedsTheRecoveriesThatItLacks`.
`secondSeedWithoutABackupExceedsARecoveryBetweenThem` is expected to fail.

## Cost

After such a recovery, Raft indexes exceed 2^53, so a JSON reader that uses doubles rounds them.

## Attempts that failed

Both were rejected by reasoning. Only the clock orders two recoveries that read nothing, but if it chose the range, a slow clock would defeat a later recovery
from a backup without log entries, which shows no term. Recording the range in the backup's positions instead would hide that the old group served after the command read its backup.
