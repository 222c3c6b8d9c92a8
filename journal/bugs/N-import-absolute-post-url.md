# `import` stored all POST entries of a type under one id

## Found by

A model that wrote none of the code, testing the clients.

## Symptom

Entries without an `id` and with `POST https://ehr.example/FHIR/Observation` all became `Observation/Observation`, with exit code 0.

## Cause

The URL was read as the type `FHIR` and the id `Observation`, and its type was checked only for PUT.

## Fix

Except for PUT, the URL supplies an id only if its type is the resource's.

## Test

`ImportFormatsTest.postToAnAbsoluteUrlIsStoredUnderItsUuid`.

## Cost

None.

## Attempts that failed

None.
