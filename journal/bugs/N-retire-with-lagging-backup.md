# A key was retired while the backup needed it

## Found by

A model that wrote none of the code, reading the operator's commands. Reproduced in a unit test, not on a cluster.

## Symptom

A recovery after `keys retire` restored pages of the retired generation, if the backup had stalled during the sweep.

## Cause

A shard reported the generations of its live extents and of the backup's own pages, but not of the extents that the backup names.

## Fix

A leader reports every generation as needed until its backup has passed the release of the last extent of the old one.

## Test

`KeyRetirementTest`.

## Cost

A retirement waits for one more batch of the backup.

## Attempts that failed

None.
