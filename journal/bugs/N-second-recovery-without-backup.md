# A recovery that can read no backup loses against an old disk (open)

## Found by

A model that read the code. It was reproduced in a test, not on real programs.

## Symptom

After two recoveries and a third with `--accept-empty-shard`, a gateway returned with a disk from before the third. Its log replaced the recovered one, and an acknowledged entry was lost.

## Cause

The seed's [range of terms](N-slow-clock-seed.md) comes from the backup. Without one it is the first range. With `--accept-damage`, an older backup hides later recoveries in the same way.

## Fix

None. Running `recover --replace-state` for every gateway, as the manual says, leaves no such disk.

## Test

`GroupSeederTest.thirdSeedWithoutABackupReplacesAnOldDisk` is expected to fail.

## Cost

None.

## Attempts that failed

61a4a460 let a seed from a missing or damaged backup skip 100 ranges, and the test passed. A model that read it found the mirror image: if the silent nodes
return and the operator recovers again from the whole backup, that later seed is in a lower range, and loses against a disk with the first. That takes
two recoveries instead of three, so the change was undone.

Only the clock orders recoveries that cannot see each other, but if it chose the range, a slow clock would defeat a later recovery.
