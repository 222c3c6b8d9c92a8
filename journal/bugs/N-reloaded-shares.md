# `erased_before` ignores shares that a PostgreSQL administrator loads again (partly open)

## Found by

A model that read the code. It was reproduced in a test, not on real programs.

## Symptom

After a data-only load of an old dump into the existing tables, the erasure time advanced while the server listed an old extent.

## Cause

The tracker waited only for the truncation of the partitions that had rows at its sample, so it missed rows that arrived after that truncation.

## Fix

It now also lists a PostgreSQL member's extents, and waits while an old one is listed.

Still open: once the leader has deleted the loaded rows, they stay in their partition's file until its next truncation, and the time does not wait for that.
A load can also follow the confirmation of a time. The dump itself holds the shares in either case.

## Test

`ErasureTrackerTest.timeDoesNotPassAnExtentThatADatabaseListsAgain`. `timeWaitsForTheTruncationOfAnExtentThatADatabaseListedAgain` is expected to fail.

## Cost

Each gateway lists each shard at a PostgreSQL member as often as at a node.

## Attempts that failed

Waiting for the next truncation after such a listing was rejected without being run. An extent that opened just before the sample, and whose deletion is in flight, is listed
in the same way, and would delay the time by up to a whole deadline. The leader can also delete the rows between two inspections, and the partition then looks like one with new puts.
