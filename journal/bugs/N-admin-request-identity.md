# Repeated admin requests lost a token, or revoked a later one

## Found by

A model, reading the code.

## Symptom

`credentials issue` printed no token if its reply was lost. A repeated or delayed revocation removed a credential that had been issued again under the name.
`keys rotate`, `activate` and `retire` could answer 503 after their change.

## Cause

An issue generated a new token for each attempt, and a revocation named only the name. The key routes read the status after the change, and passed on its refusal.

## Fix

The token derives from the client's `Vadelma-Token-Seed`, so a repetition returns it again. The seed names the version of the credentials, so a delayed copy cannot undo a revocation.
After an attempt without a result, 412 can mean that the credential was issued and then revoked. The command then takes a new seed only if a newer listing
explains every version by a change of another name, and otherwise exits with 6.
A revocation carries the listed `Vadelma-Credential-Id`. If a retry or a proxy's copy gets 404 and a newer listing lacks the name, the command succeeds. The key routes answer 504 after a change, so 503 means no effect on every route.

Changes of membership already compare versions. A delayed rotation adds only a pending key, and a delayed activation needs the saved keyring to hold every key.
Requests without the headers, and gateways of 0.3.0, behave as before.

## Test

`AdminRequestIdentityTest`, `CredentialIssueTest`.

## Cost

Both commands list the credentials first. Concurrent issues take turns, for up to 60 s.

## Attempts that failed

Counting changed credentials, not names, let two resets hide an issue and its revocation, as a tester found; see `CredentialChangesTest`.
