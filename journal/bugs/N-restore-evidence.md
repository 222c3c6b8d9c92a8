# `restore` trusted a foreign backup and a rolled-back audit log

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

It wrote another cluster's records. After a gateway returned with an old disk, it recreated erased records and reverted edits.

## Cause

An audit entry did not name the version that its write replaced.

## Fix

The backup's version must be the one that the credential replaced. Still open: a log that is rolled back to a graceful stop shows
no gap, so writes that are only there stay out of searches and plans. Entries of 0.3.0 name no replaced version, so they do not
expose a foreign backup.

## Test

`RecordHistoryTest`. Expected to fail: `AuditGapTest.rollbackToAGracefulStopIsReported`.

## Cost

None beyond audit format 3.

## Attempts that failed

None.
