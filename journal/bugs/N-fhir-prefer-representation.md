# HAPI reported 404 for writes that had taken effect

## Found by

A model that wrote none of the code, testing clients and connectors.

## Symptom

With `prefer(REPRESENTATION)`, every create and update threw although it was stored. Each repeated create left another patient record.

## Cause

The gateway ignored `Prefer` and sent no body. HAPI then read the `Location`, which it appends to its base URL.

## Fix

The gateway returns the resource, with its id and version.

## Test

`FhirClientTest.writeThatPrefersTheRepresentationGetsIt`.

## Cost

None for other requests.

## Attempts that failed

The first fix kept the parsed resource until the response was read, at ten times its reservation. A model that tested it exhausted a heap of 384 MiB with 350 requests. The call keeps only the body; see `ClientLimitsTest.unreadFhirRepresentationsHoldLittleMoreThanTheirReservations`.
