# `keyring.ballot` kept a retired key

## Found by

A model that read the code while it fixed other bugs.

## Symptom

If the write of the ballot failed after that of the keyring, the retired key stayed on disk until the next change or start.

## Cause

Nothing repeated the write.

## Fix

The check for lost files repeats it every second.

## Test

`DocumentReplicaTest.outdatedProposalIsOverwrittenAfterAFailedWrite`.

## Cost

None.

## Attempts that failed

None.
