# FHIR clients could not complete a create, and made duplicates

## Found by

A model that wrote none of the code, using the product as a hospital would.

## Symptom

fhirpy, fhir-kit-client and Medplum take the new id from the body, which was empty, so the next save made a second patient. SMART's fhirclient fetched the
relative `Location` and threw after the write. Resources had no `meta.lastUpdated`, and an old version had the same error code as an absent resource.

## Cause

Only HAPI was tested, which reads the id from `Location`. R4 leaves the default body to the server.

## Fix

A write returns the resource unless `Prefer` says otherwise, with an absolute `Location` and `Last-Modified`. An old version gets `version_not_kept`.
[The FHIR endpoint](../fhir.md) has the choices.

## Test

`NpmFhirClientTest`; in `FhirInteractionTest`, `createReturnsTheStoredResourceAndItsUrl`, `preferSelectsTheBodyOfAWrite` and `repeatedWriteReturnsTheFirstTimeOrNone`.

## Cost

A write parses its record once more for the response, and stores up to 50 more bytes. fhirpy is not tested.

## Attempts that failed

None.
