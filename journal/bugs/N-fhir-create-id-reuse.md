# A reused key gave a deleted resource's id to another

## Found by

A model, reading the code.

## Symptom

A FHIR create whose `Idempotency-Key` was reused after its expiry got the id of the earlier, deleted resource. References to that id then named another patient.

## Cause

The id derived from the credential and the key alone.

## Fix

The id derives from the body too. Keys are scoped to a record, so the create first records its key under the earlier id, with a delete whose condition cannot hold.
Reusing the key with another body thus still gives 422, and repeating a create of 0.3.0 returns its result.

## Test

`FhirClientTest.repeatedCreateWithAnIdempotencyKeyMakesOneResource`, `BodyInterpretationTest.fhirCreateWhoseKeyIsReusedAfterItsExpiryGetsAnotherId`, `LinkLivenessTest.peerIsOlderUntilItShowsItsClock`,
`disconnectedPeerKeepsItsLastKnownRelease`, `BodyInterpretationTest.repeatedCreateWithAnotherTemporaryIdMakesOneResource`.

## Cost

A keyed create takes two log entries and parses its body twice. While a gateway of 0.3.0 is a member, ids derive from the key alone.

## Attempts that failed

Recording the key that way during a rolling upgrade too. A gateway of 0.3.0 answered a repetition with the 412 of the delete, as a model that wrote none of the code showed.

Another such model found two more faults. Counting only connected gateways gave the same 412 after the old one was paused, so `PeerReleases` keeps each member's last
known release. Deriving the id from the raw body made two resources of two attempts with different temporary ids, so it derives from the reserved record.
