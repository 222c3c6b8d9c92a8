# A13: padded header values, and close() in a callback

## Found by

A model that wrote none of the code, testing the HTTP path.

## Symptom

A header value with a leading space gave an unknown outcome although nothing was sent. `close()` in a callback deadlocked the client.

## Cause

Netty rejected the value after the attempt counted as sent. `close()` waited for its own thread.

## Fix

`ApiRequest` removes spaces around values, and rejects methods and header names that are not tokens. `close()` does not wait on an I/O thread, and also closes the connections that `reopenConnections` has replaced.

## Test

`ClientCallTest`.

## Cost

None.

## Attempts that failed

None.
