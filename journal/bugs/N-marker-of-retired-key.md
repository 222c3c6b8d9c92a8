# `recover` reported a missing key for a marker

## Found by

A model that wrote none of the code, reading the fix for L23. Reproduced in a unit test, not on a cluster. No release had the bug.

## Symptom

After a key rotation on a quiet shard and `keys retire`, `recover` needed `--accept-damage` although the backup was whole.

## Cause

A marker is named after the position that follows the one it proves. A full backup at the proven position did not make it garbage, so it outlived its key.

## Fix

A full backup starts only after a log entry has followed the last marker.

## Test

`KeyRetirementTest.markerJustBeforeARotationIsNoDamageAfterTheRetirement`.

## Cost

A full backup can start up to 1 s later.

## Attempts that failed

None.
