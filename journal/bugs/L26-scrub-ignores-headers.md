# L26: the scrub ignored damaged chunk headers

## Found by
A model that wrote none of the code, testing storage on release 0.3.0.

## Symptom
A node with a flipped bit in each chunk header counted as a full copy. Its next start dropped those chunks.

## Cause
Only the first pass read headers, and a wrong one merely caused a check of the shares against the checksums in memory.

## Fix
Every pass compares each header. A wrong or unreadable one marks the segment as damaged, so compaction writes its shares again under new headers.

## Test
`DiskDamageTest.headerThatIsDamagedAfterTheFirstScrubIsRewritten`.

## Cost
One more small read for each chunk and pass; not measured.

## Attempts that failed
None.
