# `restore` recreated erased records

## Found by

A model that wrote none of the code, testing recovery.

## Symptom

A record that was erased during `restore --apply` returned, and stayed after an interruption and a second run.

## Cause

A delete of an absent record left nothing that a precondition could test. Only the audit log showed it, and only once it was answered.

## Fix

The plan asks the leader for an absence version of each absent record (`AbsenceVersions`), and then searches the audit log. A search waits
for its gateway's deletes in flight. So a delete is either in the search or proposed after the version, which it invalidates. The leader
turns a store's `If-Match` with a valid version into `If-None-Match: *` as it proposes the store. Any other leader, also one of 0.3.0,
leaves `If-Match`, which fails. `restore` plans such a record again.

## Test

`AbsenceVersionTest`, `AuditSearchTest.searchIncludesADeleteThatIsAppliedAndUnanswered`,
`BulkCommandsTest.restoreNeverStoresARecordThatIsErasedAfterThePlan` and `restoreRecreatesARecordWhoseAbsenceEtagWasInvalidated`.

## Cost

Two optional fields in forwarded fetches and their outcomes; no stored format changes. A leader keeps up to 150,000 versions, about 12 MB by their layout.
A delete adds and removes an element of a concurrent set at its gateway. Speed was not measured.

## Attempts that failed

Deleting the erased records again after the stores, and in the next run, left them readable meanwhile. Tombstones were ruled out on paper:
they need a new snapshot format, and other records' deletes would evict them during a long restore.
