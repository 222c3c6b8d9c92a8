# H4: queued exports blocked revocations

## Found by

A model that wrote none of the code, testing access control and limits.

## Symptom

After 600 export requests of a credential with a rate of 1, metrics, status and the credential's revocation got 503, also after the client had left.

## Cause

All routes shared 128 handler permits on each thread, and an export held one while it waited for its rate limit.

## Fix

Each route has its own permits, and a disconnect interrupts an export. Two twins: admin requests have their own memory, and a sixteenth of the connections stays free for new clients.

## Test

`RequestAccessTest.queuedExportsBlockNoRevocationAndEndWithTheirConnections` and `exhaustedBodyMemoryBlocksNoRevocation`; `ConnectionMemoryTest.authenticatedConnectionsDoNotLockOutANewOne`.

## Cost

Admin requests can hold 36 MiB more on each thread.

## Attempts that failed

None.
