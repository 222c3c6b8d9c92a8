# Puts were acknowledged without a named standby

## Found by

A model that wrote none of the code, testing the administration and failover of PostgreSQL.

## Symptom

Promoting a named standby that had lagged lost most records, if the role lacked `pg_read_all_stats` or two standbys had
one name.

## Cause

The wait after a commit accepted a connection whose position was hidden, and any one of a name's connections.

## Fix

- The wait needs exactly one connection for each name, with visible positions that cover the commit.
- Every request refuses a role without the privilege, and a name with several connections.
- `*`, `walreceiver` and the primary's `cluster_name` are refused even with one connection, because a second standby
  with that name is invisible while it is disconnected.

The primary cannot show that an operator gave one explicit name to two standbys that are never connected at the same
time.

## Test

`PostgresqlStandbyTest`: `roleWithoutStatisticsIsRefused`, `twoStandbysWithOneNameAreRefused` and
`nameThatAnyStandbyCanHaveIsRefused`.

## Cost

Such servers must be reconfigured before the upgrade; `upgrade check` names them. If a standby reconnects while its old
connection lingers, requests are refused until that one ends, at most for `wal_sender_timeout`.

## Attempts that failed

None.
