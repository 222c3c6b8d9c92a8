# A new schema made gateways drop and truncate their tables

## Found by

A model that wrote none of the code, testing the administration and failover of PostgreSQL.

## Symptom

After `CREATE SCHEMA` with the role's name, records were unreadable. When the administrator put `public` first again,
the gateways truncated the live shares.

## Cause

The test for existing tables looked only in `current_schema()`, while `DROP TABLE` followed the whole `search_path`. The
truncation took a partition without count rows for empty.

## Fix

- A session finds its schema by identity, and sets its `search_path` to that schema alone. If the choice is ambiguous,
  it refuses.
- No statement drops a table.
- A partition is truncated only if a query under its exclusive lock finds no share. That also covers a restore that
  loads the shares before the counts.
- docs/storage.md has the SQL that merges the two sets of tables which the bug leaves.

One gap remains: no listing shows an extent that has lost its count rows, because only those name its owner. Its shares can
keep their partition from being erased until the operator deletes them, as docs/storage.md describes.

## Test

`PostgresqlIdentityTest`: `newSchemaInTheSearchPathChangesNothing`, `tablesOutsideTheSearchPathNeedAnIdentity`,
`twoSchemasWithoutIdentityAreRefused` and `sharesWithoutCountsAreNotTruncated`.

## Cost

A truncation first scans the index entries that autovacuum has not yet removed; not measured.

## Attempts that failed

None.
