# `erased_before` could pass a deleted record that a parent shard still held

## Found by

A model that read the code. The test shows the parent's report, not the whole sequence.

## Symptom

A client deletes a moved record at the child. The parent's sweep moves its own copy to a new extent, and the erasure time passes the deletion.

## Cause

The release of old extents proves an erasure only for records that are dead in that shard. A parent keeps its copies until it has dropped them, and longer for a placeholder.

## Fix

A leader reports no extent range during a handover, or while it may retain a moved record. The erasure time then stands still.

## Test

`SplitAvailabilityTest.parentReportsNoExtentRangeWhileItHoldsCopiesOfMovedRecords`.

## Cost

Each new leader of a former parent delays the erasure time by one scan of its directory; not measured on a large shard.

## Attempts that failed

None.
