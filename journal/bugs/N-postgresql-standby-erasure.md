# `erased_before` ignored the table files of a standby

## Found by

A model that wrote none of the code, testing the fixes of the PostgreSQL provider.

## Symptom

During `pg_dump` on the synchronous standby, `erased_before` passed a deletion whose shares were still in the table files of that standby.

## Cause

The erasure tokens came from the catalog of the primary. A standby removes the files only when it replays the truncation.

## Fix

After it reads the tokens, the session waits up to 1 s until each named standby has replayed all commits, and otherwise rejects the request.
Standbys outside `synchronous_standby_names`, and those of a member with `replicated_storage`, are not checked.

## Test

`PostgresqlStandbyTest.erasureIsConfirmedOnlyAfterTheStandbyReplaysIt`.

## Cost

One more round trip per inspection; not measured. `erased_before` does not advance while the replay of a named standby lags by over 1 s.

## Attempts that failed

None.
