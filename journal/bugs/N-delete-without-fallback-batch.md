# A delete with a slow commit ended in 504 when a provider fell silent

## Found by

A model that wrote none of the code, testing the fix for L23. No release had the bug.

## Symptom

The followers paused for 0.5 s, and one provider fell silent meanwhile. 17 to 20 of 48 running deletes ended in 504.

## Cause

A log entry that is applied more than 0.3 s after a provider's last reply gets a fallback batch only if `BackupWriter` has a waiter. Deletes waited only in `BackupEvidence`.

## Fix

`awaitProvenBackup` registers a waiter in both. It is the only caller of `awaitProof`, so there is no twin.

## Test

`BackupTest.deleteIsAcknowledgedIfAProviderStopsDuringItsSlowCommit`.

## Cost

Such a delete uses fallback pads, as in 0.3.0. Not measured. No format changes.

## Attempts that failed

None.
