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
- docs/operations/storage.md has the SQL that merges the two sets of tables which the bug leaves.
- Each share names its owner too. When a partition has shares but no count rows, the maintenance restores those rows, so that the
  owners list the extents and delete the released ones.

Shares that release 0.3.0 wrote have no owner. If they lose their counts before the sweep rewrites them, the operator must delete
them as docs/operations/storage.md describes. Listing them for every owner is unsafe: a document's backup deletes the extents that it cannot open.

## Test

`PostgresqlIdentityTest`: `newSchemaInTheSearchPathChangesNothing`, `tablesOutsideTheSearchPathNeedAnIdentity`,
`twoSchemasWithoutIdentityAreRefused`, `sharesWithoutCountsAreNotTruncated`, `extentWithoutCountsIsListed` and
`tablesOfAnEarlierReleaseGetTheOwnerColumn`.

## Cost

A truncation first scans the index entries that autovacuum has not yet removed; not measured. A row takes 8 more bytes.

## Attempts that failed

None.
