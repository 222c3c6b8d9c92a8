# L7: read errors made nodes erase intact shares

## Found by
A model that wrote none of the code, testing storage on release 0.3.0.

## Symptom
After 6 s of read errors at all three nodes of a provider, they had zeroed and unlinked most of their files, and records were lost.

## Cause
An `IOException` was reported like a wrong checksum. The catalog dropped the share, and the cleaner erased the emptied segment.
At a start, an unreadable range was taken for zeros, with the same result.

## Fix
- `Catalog` keeps an unreadable share live, whether a get, the scrub or compaction met the error. It dies only when a durable copy replaces it or its extent is deleted.
- Listings omit it, so the leader reports and repairs the extent. The scrub retries it, and lists it again after a good read.
- Its segment is not compacted meanwhile. Deleted extents in that segment are zeroed in place, in time.
- A get that read errors leave without any share is rejected, so that `recover` does not take it for the end of the backup.
- A read error at the start ends the process with code 74, before any segment is changed.

## Test
`DiskDamageTest`. The seeded simulation has the fault `FAIL_READS`.

## Cost
A node with a lasting bad sector in what a start reads needs a new disk; release 0.3.0 started without the affected chunks.
No format changed. Speed was not measured.

## Attempts that failed
None. An exit after several read errors was rejected, because a short outage of shared storage would then stop a whole provider until an operator acts.
