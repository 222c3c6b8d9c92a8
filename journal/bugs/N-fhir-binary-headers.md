# A Binary lost its security context, and ignored Accept

## Found by

A model that wrote none of the code, using the product as a hospital would.

## Symptom

A raw write dropped `X-Security-Context`. A read with `Accept: application/pdf` returned JSON with status 200.

## Cause

Neither header was read.

## Fix

The header sets `securityContext` or gets 400. A read returns the content if `Accept` prefers a type that is not FHIR's. Stored values reach a response header only after a check of their syntax.

## Test

`FhirInteractionTest.acceptSelectsABinarysContentOrResource`, `securityContextThatWouldNotBeStoredIsRefused` and `invalidElementsOfABinaryReachNoHeader`.

## Cost

A raw read parses the resource twice.

## Attempts that failed

None.
