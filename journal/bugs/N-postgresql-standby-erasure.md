# `erased_before` ignored the table files of a standby

## Found by

A model that wrote none of the code, testing the fixes of the PostgreSQL provider.

## Symptom

During `pg_dump` on the synchronous standby, `erased_before` passed a deletion whose shares were still in the table files of that standby.

## Cause

The erasure tokens came from the catalog of the primary. A standby removes the files only when it replays the truncation.

## Fix

After it reads the tokens, the session waits up to 1 s until each named or connected standby has replayed all commits, and otherwise rejects the request.
An inactive physical replication slot counts as a standby that has not. The primary knows nothing of a disconnected standby without a name
or a slot, and hides all positions from a role without `pg_read_all_stats`, which a member with `replicated_storage` need not have.

## Test

`PostgresqlStandbyTest.erasureIsConfirmedOnlyAfterTheStandbyReplaysIt` and `erasureWaitsForStandbysOutsideTheSetting`.

## Cost

One more round trip per inspection; not measured. `erased_before` does not advance while the replay of a standby lags by over 1 s,
so a deliberately delayed standby stops it.

## Attempts that failed

None.
