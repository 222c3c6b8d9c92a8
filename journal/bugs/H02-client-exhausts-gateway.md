# H2: any valid token could end or freeze a gateway

## Found by

A model that wrote none of the code, testing access control and limits.

## Symptom

41 HTTP/2 connections that did not read their refusals exhausted a heap of 2 GiB. FHIR bodies with long keys held an event loop for up to 53 s.

## Cause

A refused request reserved nothing, but its stream kept its head. Jackson's shared factories kept every key that they had parsed, copied them all as the table grew, and ran on the event loop.

## Fix

- `UnreservedStreams` bounds the streams without a reservation, and an admitted request is charged for a head over 1 KiB.
- Pipelined HTTP/1 requests stay undecoded while one waits. Authenticated connections are bounded by the heap.
- Each body gets its own Jackson factory, with keys of at most 256 bytes. A FHIR resource has at most 8,192 distinct keys, and an envelope stops at the first unexpected token.
- `BodyParser` moves bodies over 64 KiB to two worker threads, for FHIR writes, FHIR reads, envelopes and batches.
- All exports share one `ConnectionQuota`, so they take at most a quarter of the memory for small bodies.

## Test

`ClientLimitsTest`, `ConnectionMemoryTest`, `BodyParserTest` and `FhirResourceTest.keysAreLimitedInLengthAndNumber`.

## Cost

FHIR keys are decoded again for each body, and a large body changes threads twice; not measured. 30,000 connections need a heap of 4 GiB.

## Attempts that failed

Jackson 2.23.2, which fixes three advisories about that table, was not served on 9 January 2027. Turning the table off for FHIR is not possible, because the parser then reports no byte offsets.
