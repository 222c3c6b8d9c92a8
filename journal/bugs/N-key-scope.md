# A key that is reused for another record gets no 422

## Found by

A model, comparing the guarantees with those of release 0.3.0.

## Symptom

The second write applies as a request of its own. Neither write is lost or answered wrongly.

## Cause

A key is hashed with the record id and the credential name, and is kept by the shard of that record.

## Fix

None. The guarantees of 0.3.0 promise 422 for any other request, but its HTTP reference scopes a key to one record and credential. A program that follows
that reference may use one key for all records of a job, and 422 would refuse its writes. A check across records would also take a second shard's commit for each write.

## Test

`RequestIdentityTest.keyThatIsReusedForAnotherRecordIsRefused` is expected to fail.

## Cost

None.

## Attempts that failed

None.
