# A partial resource or a deletion marker replaced a record through /fhir

## Found by

A model that wrote none of the code, using the product as a hospital would.

## Symptom

A client searched another server with `_elements`, and sent the result with PUT. It got 200, and the elements that the search had left out were lost.
A deletion marker from an export was stored as a live, empty patient.

## Cause

The gateway read only `versionId` from `meta`.

## Fix

`FhirResourceState` reads `meta` for the gateway and for `import`, and a create or update of either kind gets 400. The code SUBSETTED counts with any system and in
`meta.security` too, because the URL of its system changed between FHIR releases.

## Test

`FhirRulesTest`, `FhirInteractionTest.incompleteResourceIsNotStored`.

## Cost

A write with `meta` parses that element twice.

## Attempts that failed

None. A partial resource that carries no mark cannot be recognized.
