# Two PostgreSQL standbys with one name that no gateway sees together (open)

## Found by

A model that fixed [L6](L06-postgresql-unverified-standbys.md). It was reproduced in a test with real servers.

## Symptom

A second standby takes the name of the first, and one of them disconnects before any request sees both. Puts are then acknowledged that it lacks, and promoting it loses records.

## Cause

The primary keeps no state of a disconnected standby, and identifies a connected one only by the name that it gives.

## Fix

None. The primary shows a gateway the same for this as for the replacement of a lost machine, which must be accepted. Promoting the older standby is like
restoring a backup, which the manual forbids.

## Test

`PostgresqlStandbyTest.duplicateThatNoRequestHasSeenIsDetected` is expected to fail.

## Cost

None.

## Attempts that failed

None was built. In that test, `pg_stat_replication` has the same single row before and after the duplicate's visit.
