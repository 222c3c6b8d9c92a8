# A revocation from an old directory misses the member's latest key

## Found by

A model that wrote none of the code, testing recovery.

## Symptom

A recovery copy was saved, and g2 was then revoked and got key generation 1. After the loss of all gateways and the directory, the operator
revoked g2 from the copy while no gateway ran. `certificates publish` later exited with 0, but all providers still accepted the lost
generation-1 key.

## Cause

`RevocationAuthority.createRevocations` revokes only the generation that the directory knows, so the new key gets generation 1 again.
`mergeList` unites the two revocations of generation 0 and does not notice that two keys share generation 1.

## Fix

Open. A merge that finds another revocation of the same name and generation should revoke the next generation too. That also revokes the
key in use, so `certificates publish` must then tell the operator to install a new bundle. By reading, revoking the member again after
`certificates publish` covers both keys.

## Test

`RevocationListTest.revocationFromARestoredDirectoryCoversALaterKeyAfterAMerge`, an expected failure.

## Cost

None yet.

## Attempts that failed

None; no fix has been tried.
