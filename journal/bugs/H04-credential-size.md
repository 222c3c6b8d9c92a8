# H4: large credentials blocked every revocation

## Found by

A model that wrote none of the code, testing limits.

## Symptom

Beyond 6.3 MB of credentials, each change got 503.

## Cause

A vote carried the document twice in Base64, and so exceeded the 16 MiB of a message.

## Fix

A large vote carries only the version of the committed value, and counts once the proposer has that version. An issue that would
exceed 9 MB is refused; 1,000 of the largest credentials fit unless JSON escapes their prefixes.

## Test

`DocumentReplicaTest`, `CredentialRoutesTest`.

## Cost

A stated limit of size.

## Attempts that failed

None.
