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

None.
