# A revocation from an old directory missed the member's latest key

## Found by

A model that wrote none of the code, testing recovery.

## Symptom

A recovery copy was saved, and g2 was then revoked and got key generation 1. After the loss of all gateways and the directory, the operator
revoked g2 from the copy while no gateway ran. `certificates publish` later exited with 0, but all providers still accepted the lost
generation-1 key.

## Cause

A revocation covers only the generation that the directory knows, so the new key got generation 1 again.
`mergeList` united the two revocations of generation 0 and did not notice that two keys shared generation 1.

## Fix

If each list has a revocation of a name that the other lacks, the merge also revokes the generation that is valid in the other list, in the same write. The command names the new files.

## Test

`RevocationListTest.revocationFromARestoredDirectoryCoversALaterKeyAfterAMerge`.

## Cost

The key in use is revoked too, so the members refuse that node until it has the new files. The lost key stays valid until the merge.

## Attempts that failed

None.
