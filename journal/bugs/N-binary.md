# HAPI could not create a `Binary`

## Found by

A model that wrote none of the code, testing clients and connectors.

## Symptom

The create got 400, although the CapabilityStatement lists it. Nothing was stored.

## Cause

HAPI sends a `Binary` as its raw content, and `/fhir` took only JSON.

## Fix

`FhirBinary` wraps raw content in a JSON resource. A body with a media type that clients use for resources is never wrapped, so a malformed resource is still refused.
The first fix did not wrap a body that parsed as a `Binary`, so a file that held one was read back with that resource's content. A model that wrote none of the code found that. Only the media type decides now.

## Test

`FhirClientTest.binaryIsCreatedFromItsRawContent`, `BodyInterpretationTest.rawBinaryNeedsItsOwnMediaTypeAndMustFitInBase64` and `rawBinaryThatHoldsABinaryResourceKeepsItsBytes`.

## Cost

Base64 limits the content to under 12 MiB. A `Binary` resource that is sent as `text/plain` becomes content.

## Attempts that failed

None.
