# `restore` trusted a foreign backup and a rolled-back audit log

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

It wrote another cluster's records. After a gateway returned with an old disk, it recreated erased records and reverted edits.

## Cause

An audit entry did not name the version that its write replaced.

## Fix

The backup's version must be the one that the credential replaced. Entries of 0.3.0 name no replaced version, so for them the log must show
a read of the backup's version, as the export's own event does. A [rolled-back log](N-audit-log-rollback.md) is a gap.

## Test

`RecordHistoryTest`.

## Cost

Audit format 3, and one more search for records whose writes name no replaced version.

## Attempts that failed

None.
