# A key that is reused for another record gets no 422

## Found by

A model, comparing the guarantees with those of release 0.3.0.

## Symptom

The second write applies as a request of its own. Neither write is lost or answered wrongly.

## Cause

A key is hashed with the record id and the credential name, and is kept by the shard of that record.

## Fix

The guarantees of 0.3.0 promised 422 for any other request, but its HTTP reference scoped a key to one record and credential. Both cannot hold, so the guarantees now state that scope.
This narrows a promise that no release met. The behaviour stays for three reasons:

- A program that follows the reference may use one key for all records of a job, and 422 would refuse its writes.
- A check across records needs a commit in the key's shard before the write's own. The Java client keys every write, so each would take two commits in sequence.
- Across credentials, a 422 would tell one hospital which keys another has used, and let it block them.

One case was a real gap. A FHIR create names no record, and its key was reserved under an id that held the resource type, so the same key with another type got no 422.
It is now also reserved under an id without the type. The id of the resource derives as before, so a create that is repeated across the upgrade still makes one resource.

## Test

`IdempotencyScopeTest` has each difference within a scope, and the independence of scopes. It replaces a test that expected 422 for another record.
`FhirClientTest.repeatedCreateWithAnIdempotencyKeyMakesOneResource` checks creates on a cluster.

## Cost

A keyed FHIR create takes three log entries instead of two.

## Attempts that failed

Replacing the old reservation saved that entry, but a create that a gateway of 0.3.0 had stored would have been made again by a repetition after the upgrade.
A table of recent keys in each gateway was rejected on paper: the answer would depend on which gateway gets the request.
