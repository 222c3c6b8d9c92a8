# Bulk commands reported "no effect" after changes

## Found by

A model that wrote none of the code, testing backups.

## Symptom

`delete --ids-file`, `import`, `restore` and `certificates revoke` exited with 5 after changes, and `import` with 1 after storing
nothing.

## Cause

The exit code was that of the last request's failure.

## Fix

A stop among the writes gives 6. `import` gives 2 if it cannot list its inputs or write its checkpoint. `delete --ids-file` names
forbidden lines, goes on and gives 1. `certificates revoke` gives 1 if only the bundles have the list.

## Test

`ImportFormatsTest`, `BulkCommandsTest`. The codes of `restore` and `certificates revoke` have no project test.

## Cost

Scripts that expect 5 see 6 or 1.

## Attempts that failed

None.
