# SIGTERM fails a request that runs for over 10 s more

## Found by

A model, comparing the guarantees with those of release 0.3.0.

## Symptom

A slow upload or an export at the stopped gateway gets 503 or loses its connection. An upload that is cut has no effect, and the Java client and `export` repeat the request at another gateway.

## Cause

The drain waits 10 s for requests in progress, and then 2 s for those that have started to run.

## Fix

None. Release 0.3.0 promises both that SIGTERM fails no request, and that the gateway answers requests "for up to 10 s, closes the audit log and exits".
An export has no bounded duration, and an upload may take 17 minutes, so no gateway can keep both.

## Test

`DrainTest.requestThatOutlastsTheDrainIsFinished` is expected to fail.

## Cost

None.

## Attempts that failed

Waiting for every request was ruled out on paper. Any client could then delay a stop until the service manager sends SIGKILL, which fails the same request and also
loses the end of the audit log.
