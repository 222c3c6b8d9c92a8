# A gateway deleted an admin reset that it had not applied

## Found by

A model that traced a failure of `CredentialBackupTest.adminResetIsUnconfirmedUntilTheProvidersHoldIt`.

## Symptom

A `reset-admin` that followed a timed-out one at once failed with "did not confirm the reset", although the gateway worked.

## Cause

The gateway finished the first request after its deadline, and then deleted the request file, which by then held the second.

## Fix

The gateway deletes the file only if it still holds the applied request. A request that arrives between that read and the delete still fails, without effect.

## Test

`CredentialBackupTest.adminResetThatReplacesARunningOneIsApplied`.

## Cost

None.

## Attempts that failed

None.
