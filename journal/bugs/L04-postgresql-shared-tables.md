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
- Each gateway records the `database_id`, so a URL that leads to an empty or another database is refused.
- `OrphanCollector` deletes no live extent from a PostgreSQL member, which protects clusters that already share tables.
- A PostgreSQL member's host and port can change.

One gap remains: a gateway that has both an empty data directory and a URL of an empty database takes the member for
new.

## Test

`PostgresqlIdentityTest`, and `PostgresqlLifecycleTest.addressChangesAndASecondMemberOnTheSameTablesDeletesNothing`.

## Cost

One more table, which release 0.3.0 ignores, and one file for each member in a gateway's data directory. Three more
round trips for a new session, and one more index lookup for a request; not measured.

## Attempts that failed

None.
