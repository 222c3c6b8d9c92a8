# A checkpoint missed a changed zip member

## Found by

A model that wrote none of the code, reading it. The test below reproduced it.

## Symptom

A resumed import skipped lines of an archive that had been replaced.

## Cause

A member was identified by its size and time, and reproducible archives have fixed times.

## Fix

The checkpoint also holds the member's CRC-32.

## Test

`ImportFormatsTest.checkpointIsRefusedIfAZipMemberChangesAndKeepsItsSizeAndTime`.

## Cost

None.

## Attempts that failed

None.
