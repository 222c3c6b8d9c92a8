# A second recovery with a slow clock lost against an old disk

## Found by

A model that wrote none of the code, reading `recover` of 0.3.0. The test first reproduced it.

## Symptom

A gateway that returned with a disk from between two recoveries replaced the recovered log.

## Cause

The seed's term and index came from the clock alone.

## Fix

If the clock is not beyond the highest term in the backup, they come from that term plus 30 days.

## Test

`GroupSeederTest.secondSeedWithASlowClockReplacesAnOldDisk`. It does not cover how the restorer reads the term.

## Cost

None.

## Attempts that failed

None.
