# A zeroed block of counts made gateways truncate live shares

## Found by

A model that wrote none of the code, testing disk faults of a PostgreSQL primary.

## Symptom

After one block of `vadelma_v1_extents` became zeros, 1,331 of 2,000 records were lost on the primary and both standbys.

## Cause

PostgreSQL takes a zeroed block for an empty one, and the truncation took a partition without count rows for empty.

## Fix

As for [the search path](L05-postgresql-search-path.md), a partition is truncated only if it has neither count rows nor shares.

## Test

`PostgresqlIdentityTest.sharesWithoutCountsAreNotTruncated`.

## Cost

None beyond that fix.

## Attempts that failed

None.
