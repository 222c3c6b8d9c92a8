# X6: three bodies were misread

## Found by

A model that wrote none of the code, testing the HTTP API.

## Symptom

A PUT with a body but no length emptied the record. An envelope took `[1.7]` as Base64. A FHIR read of a resource with a byte order mark kept its old `versionId`.

## Cause

HTTP/1 gives a request without a length an empty body. Jackson binds an array of numbers to `byte[]`. The FHIR parser took the mark for a syntax error, and so returned the record unchanged.

## Fix

The first two get 400. A FHIR read skips the mark.

## Test

`BodyInterpretationTest`.

## Cost

An empty record needs `Content-Length: 0` over HTTP/1, which `curl -X PUT` without data does not send.

## Attempts that failed

None.
