# H7: `erased_before` passed deletions whose shares were still on disk

## Found by

Models that wrote none of the code, testing the cluster's guards and its storage.

## Symptom

The erasure time passed a deletion, and `status` had no warning, while shares remained: during a `pg_dump`, on nodes with a longer
`erasure_timeout_seconds` than the gateways assumed, and on a node with one unwritable segment.

## Cause

After the release of the extents, `ErasureTracker` waited a fixed time. No reply told it whether a deletion had arrived or its bytes were gone.
`Cleaner` also selected a failing segment again and again, and so erased no other.

## Fix

The request `ListErasureTokens` names what a member has yet to erase. A node must first list none of the released extents, and then drop the
tokens that it had after that listing. A PostgreSQL server must drop the tokens of the partitions that had rows at the sampled time. `status`
warns of an erasure that is unconfirmed past the deadline, with its cause. `Cleaner` backs off for each failing segment.

Twins: a lost or delayed `Delete`, a partition that shares without counts pin, `VACUUM FULL`, and a drained node that is down.
A time that release 0.3.0 saved is discarded.

The time covers data and log extents at current members. It also [waits for the directory's backups](N-erasure-time-ignores-backups.md), but [not for removed members](N-removed-member-erasure.md).

## Test

`ErasureTrackerTest`; `SpaceReclamationTest.erasureTokensStayListedUntilTheBytesAreErased` and
`unwritableSegmentKeepsItsTokenAndBlocksNoOtherErasure`; `PostgresqlIdentityTest.erasureTokenStaysListedUntilItsPartitionIsTruncated`; `ErasureTest`.

## Cost

Speed not measured. Each gateway sends each member one more request per inspection, and lists each shard at each node about 64 times per
deadline, or at every inspection while a deletion is outstanding. The time stands still while a node of an earlier release is a member.

## Attempts that failed

None.
