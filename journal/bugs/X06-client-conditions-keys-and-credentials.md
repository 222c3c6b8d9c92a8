# X6: a null ETag, a padded key, and a retried credential

## Found by

A model that wrote none of the code, testing the clients.

## Symptom

`WriteOptions.ifMatch(null)` wrote unconditionally. A key with a trailing space applied twice across HTTP versions. `credentials issue` ended in 409 for a new name.

## Cause

Null meant no condition. Only the HTTP/1.1 decoder trims values. A retry conflicted with its own first attempt, whose token was lost.

## Fix

A null or empty ETag is rejected, also by `records.py`. `RequestHead` trims all values. `credentials issue` [is repeatable](N-admin-request-identity.md). If its outcome stays unknown, it exits with 6 and names the revocation.
It does not revoke by itself, because it cannot prove that the credential is its own.

## Test

`ClientCallTest.missingEtagIsRejected`, `RequestHeadTest`, `CredentialIssueTest`.

## Cost

None.

## Attempts that failed

None.
