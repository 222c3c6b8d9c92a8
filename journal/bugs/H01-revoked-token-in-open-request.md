# H1: a revoked token finished the requests that it had opened

## Found by

A model that wrote none of the code, testing access control and limits.

## Symptom

30 s after its revocation or expiry, a token replaced a record, read a later one and issued an admin credential, through uploads that it had started earlier.

## Cause

`ApiCall` looked the caller up once, at the request's head.

## Fix

`ApiCall.findAccessProblem` repeats the checks of the token, of current credentials and of the audit log. They run when the body is complete, after it is parsed, for each id of a batch and for each chunk of an export or audit search. A change of credentials checks its caller in the value that it changes, so it cannot be ordered after its own revocation.

An operation that was already routed when the revocation returned can still finish, within the deadline for a leader.

## Test

`RequestAccessTest.requestThatIsOpenDuringItsRevocationIsRefused`.

## Cost

One more map lookup for each request; not measured alone.

## Attempts that failed

None.
