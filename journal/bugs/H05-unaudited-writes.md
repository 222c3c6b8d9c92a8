# H5: writes at a stop, and cut uploads, had no audit event

## Found by

A model that wrote none of the code, testing access control and limits.

## Symptom

44 of 685 stores that took effect during a graceful stop had no event, and `audit verify` reported no gap.

## Cause

The event is written with the reply. The gateway admitted requests until its event loops stopped, and then closed the log as complete. A disconnect during an upload wrote no reply.

## Fix

At the end of the drain, the gateway refuses requests that have not started to run, and waits 2 s for the others. `HttpServer.close` then answers and audits what is left, a write as 504, before the log closes. A cut upload is audited as 408. Both are in `Exchange`, so they cover every route.

## Test

`UnansweredRequestAuditTest`.

## Cost

A stop that reaches its timeout takes up to 2 s longer.

## Attempts that failed

None.
