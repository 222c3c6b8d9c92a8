# A stale chunk header hid the current chunks within its length

## Found by

A model that read the fix of [N-stale-first-header](N-stale-first-header.md). The test first reproduced it.

## Symptom

If a disk lost the first write of a recycled file, the node's next start also missed the chunks that began within the length of a stale one, and erased them. Repair had to restore them.

## Cause

`SegmentScanner` skipped the whole length of each header that it accepted.

## Fix

It checks the shares of each chunk that starts within the largest possible first commit, 2 MiB. If they are damaged and a header with a higher sequence lies among them,
the chunk is stale, and the scan continues inside it. Behind the first commit, the sequence identifies stale headers. That no longer holds if the disk
also loses the following commits, beyond 2 MiB; repair then still has to restore the hidden chunks.

## Test

`DiskDamageTest.staleHeaderHidesNoChunkWithinItsLength`.

## Cost

A start reads about 2 MiB more of each segment that has no valid summary. Its time was not measured again.

## Attempts that failed

None.
