# Two PostgreSQL members on one database

## Found by

A model that wrote none of the code, testing the administration and failover of PostgreSQL.

## Symptom

After a failover, the operator could not change the member's address, added a second member for the promoted server as
the error advised, and drained the first. Nearly all records became unreadable.

## Cause

The tables had no owner. The second member listed the first one's extents, and `OrphanCollector` deleted them as copies
that had moved away.

## Fix

- `vadelma_v1_identity` names the cluster and the member, and `SchemaResolver` refuses a mismatch. That also covers two
  members at `init`, a renamed host and a pooler. Every request checks the row.
- Tables of an earlier release get the identity of the existing member that opens them first. A joining member is
  refused if they hold shares. `upgrade check` writes nothing.
- The gateways agree on each member's `database_id` in a replicated document before its first share, so a URL that leads to an empty
  or another database is refused. A gateway creates tables only after it has caught up on that document. One that finds Raft state but
  no document, as after an upgrade, creates none for the existing members.
- `OrphanCollector` deletes no live extent from a PostgreSQL member, which protects clusters that already share tables.
- A PostgreSQL member's host and port can change.

Release 0.3.0 does not vote on the document, so during an upgrade a database that already holds shares is used unrecorded.

## Test

`PostgresqlIdentityTest`, `DatabaseRegistryTest`, and in `PostgresqlLifecycleTest`, `addressChangesAndASecondMemberOnTheSameTablesDeletesNothing` and
`gatewaysWithoutARecordedIdRefuseAnEmptyDatabase`.

## Cost

One more table, which release 0.3.0 ignores, and `databases.json` in a gateway's data directory. Three more
round trips for a new session, and one more index lookup for a request; not measured. A PostgreSQL member that is added during
an upgrade serves the upgraded gateways only once it holds a share.

## Attempts that failed

Each gateway first kept the id to itself. One with an empty disk, or at its first start of 0.4.0, then took an empty database for new.
The membership cannot carry the id, because release 0.3.0 drops unknown keys when it passes that document on.
