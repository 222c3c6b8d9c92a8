# L1: the client returned the response to another request

## Found by

A model that wrote none of the code, testing the clients.

## Symptom

After a 1xx response, each call on that connection got the previous call's answer: `get` returned another record, and failed stores succeeded.

## Cause

`Http1Connection` took the end of an interim response for the end of the exchange. Nothing tied a response to its request.

## Fix

The client skips 1xx responses and closes the connection on 101. Each attempt has a random `Vadelma-Request-Id`, which gateways repeat; a mismatch counts as a lost connection.

Twins: a body shorter than its `Content-Length`; a 200 that only the connection's end delimits, also in `records.py`; a proxy's own 2xx for envelopes, FHIR resources and `openStream` of a record.

## Test

`ResponseValidationTest`, `RequestIdentityTest.responseNamesItsRequest`.

## Cost

One more header in each request and response. Speed: not measured.

## Attempts that failed

None.
