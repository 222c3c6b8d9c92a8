# One lost write cost a whole segment

## Found by

A model that wrote none of the code, reading the storage node of 0.3.0. The test first reproduced it.

## Symptom

If a disk lost the first write of a recycled file, the node discarded and erased all of that file's shares at its next start. Repair had to restore them.

## Cause

`SegmentScanner` took the sequence from the first header, which was then a stale one.

## Fix

It also accepts a higher sequence, keeps the chunks of both, and marks the segment for compaction.

## Test

`DiskDamageTest.lostFirstWriteOfARecycledFileCostsOnlyItsChunk`.

## Cost

None.

## Attempts that failed

Keeping only the highest sequence was dropped before it ran. A sequence can be reused after a torn first commit, so the lower one may be the acknowledged one.
