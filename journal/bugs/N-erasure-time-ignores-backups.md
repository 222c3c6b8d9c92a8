# `erased_before` passed records whose tags were still in a backup

## Found by

A model reading the fix for H7. Reproduced in a unit test, not on a cluster.

## Symptom

The time advanced while a node still listed a backup from before a deletion. Such a backup has the record's tag, version and pad seeds, but not its contents.

## Cause

`ErasureProbe` looked only for data and log extents.

## Fix

Each sample also has the position of each shard's backup. A node must list no segment, fallback batch or full backup up to it. PostgreSQL's partitions already covered backups.

## Test

`ErasureTrackerTest.timeWaitsForTheDeletionOfOlderBackups`.

## Cost

The time can wait for the next full backup, a quarter of the deadline, which runs beside the sweep. It stands still while a leader runs 0.3.0. `erasure.json` has format 3.

## Attempts that failed

None.
