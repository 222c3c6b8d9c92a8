# W5: 413 for absent ids, and 304 for an old FHIR version

## Found by

Models that wrote none of the code, testing histories and the HTTP API.

## Symptom

Once a batch's reply was full, absent ids got 413. `_history/OLD` with the current ETag in `If-None-Match` got 304.

## Cause

The batch answered the remaining ids without asking their shards. The FHIR read compared versions only for a 200.

## Fix

A batch fetches each id with the bytes that remain as its limit, so the leader answers with absence, the record or its size. The FHIR read compares the version of every reply that has one. A batch entry with `ifMatch`, which was ignored, is refused.

## Test

`BatchGetTest.fullReplyStillReportsAbsentAndEmptyRecords`, and `BodyInterpretationTest`.

`fullReplyOmitsRecordsAndStopsFetching` required the bug: it limited all fetches to 72. Its replacement has the same limit for the fetches that read a body.

## Cost

A full batch makes one directory lookup for each remaining id; not measured.

## Attempts that failed

None.
