# A repeated revocation succeeded without its backup

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

While the providers were unreachable, `credentials revoke` and `reset-admin` exited with 0. After a recovery, both revoked tokens worked again.

## Cause

The first attempt got 504. Its repetition removed nothing, so it skipped the check of the backup. A repeated `membership apply` had no step left, and sent nothing.

## Fix

Every update of a document checks its backup, also one that changes nothing. Only an issue ignores the result. A revocation of an absent name gets 404 only with a backup.
`reset-admin` prints its token, which is in effect, and exits with 6. `membership apply` without a step sends the current membership.

## Test

`CredentialBackupTest`.

## Cost

Without two providers, a revocation of an unknown name gets 504, and `reset-admin` takes 20 s. An apply without a step needs a majority of the gateways, and is audited as a change.

## Attempts that failed

None.
