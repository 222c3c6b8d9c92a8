# HAPI cannot create a `Binary` (open)

## Found by

A model that wrote none of the code, testing clients and connectors.

## Symptom

The create gets 400, although the CapabilityStatement lists it. Nothing is stored.

## Cause

HAPI sends a `Binary` as its raw content, and `/fhir` takes only JSON.

## Fix

None yet.

## Test

`FhirClientTest.binaryIsCreatedFromItsRawContent`, which is expected to fail.

## Cost

None.

## Attempts that failed

None.
