# An interrupted `restore` kept erased records

## Found by

A model that wrote none of the code, testing recovery.

## Symptom

A record that was erased during `restore --apply` returned, and stayed after an interruption and a second run.

## Cause

Only the first process knew which records it had recreated, and it checked them only on success.

## Fix

A recreating store carries the plan's last position as its end user. A later run deletes that version if a delete follows the
position. A failed run also tries the check before it exits with 6. Still open: the record is readable until that check or the
next run, because a delete of an absent record leaves nothing that a precondition could test.

## Test

`RecordHistoryTest.secondRunDeletesARecordThatWasErasedDuringTheFirst`. Expected to fail:
`BulkCommandsTest.restoreNeverStoresARecordThatIsErasedAfterThePlan`.

## Cost

One header on each recreating store.

## Attempts that failed

None. Tombstones in the directory would close the window, and were not tried.
