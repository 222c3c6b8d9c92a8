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
- A gateway that sees two standbys of one name flush new WAL creates a marker table. The name then stays refused after one of them
  disconnects, also after a failover. One connection that only lingers flushes nothing, and leaves no marker.
- The marker goes into a schema in which the role may create tables. A tester found that it was silently not created if the `search_path` began with
  another schema, and lost 3,987 of 4,000 records by promoting the stale standby. A gateway that cannot create it refuses the server until it can.
- A gateway forgot a marker that it had not created when it restarted. It now saves it in its data directory before the attempt, and deletes that file afterwards.
- The first request that sees both waits up to 0.8 s for that flush. Earlier it took up to three requests, and a duplicate that left between them was missed.

Two standbys of one name that no gateway sees at the same time [cannot be detected](N-unseen-duplicate.md).

## Test

`PostgresqlStandbyTest`: `roleWithoutStatisticsIsRefused`, `twoStandbysWithOneNameAreRefused`,
`nameThatAnyStandbyCanHaveIsRefused`, `disconnectedStandbyWithADuplicateNameIsDetected`,
`duplicateThatOnlyOneRequestHasSeenIsDetected`, `duplicateIsDetectedDespiteASchemaWithoutTheCreatePrivilege`,
`duplicateWithoutAMarkerIsDetectedAfterARestartOfTheGateway` and `lingeringConnectionIsNotRecordedAsADuplicate`.

## Cost

Such servers must be reconfigured before the upgrade; `upgrade check` names them. If a standby reconnects while its old
connection lingers, requests are refused until that one ends, at most for `wal_sender_timeout`. After a duplicate, the provider must rename both
standbys or drop the marker. A new session takes one more round trip.

## Attempts that failed

None.
