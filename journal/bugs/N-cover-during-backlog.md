# A split's cover pauses while the copies of clients' changes have a backlog

## Found by

A model that read the code. It was reproduced in a test, not on real programs.

## Symptom

While more than 256 changed records wait for the child, it logs only records that move. The test shows the pause, and does not measure what a provider learns.

## Cause

[Cover](U02-writes-during-split.md) yields to real changes, so that it cannot keep a split from finishing.

## Fix

None in the paged engine. One queue for both would need a child that keeps up with all of the parent's writes.
[The oblivious engine](../engine-splits.md) has that queue, and `SplitVolumeTest.coverContinuesWhileChangesHaveABacklog` passes.

## Test

`SplitWriteLeakageTest.coverContinuesWhileChangesHaveABacklog` is expected to fail.

## Cost

None.

## Attempts that failed

None was built.

It ended with [the paged engine](../deleting-the-paged-engine.md).
