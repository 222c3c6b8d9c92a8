# A recovery undid a certificate revocation

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

`recovery-copy check` passed a copy from before a revocation. After a recovery from it, the gateways accepted the revoked key. The provider nodes
ignored every later revocation, while `certificates revoke` exited with 0.

## Cause

The list went only from gateways to nodes. A node ignored a list that lacked one of its revocations, and any reply counted as its confirmation.
`check` used the cluster's list only on the gateway's own certificate.

## Fix

- A node sends its list ahead of its next reply, on every connection. The list is signed, so a provider can add nothing.
- A member also enforces a list that conflicts with its own. Gateways report such lists, and confirm no list while they know one.
  The commands merge them and publish the union, which also repairs a cluster that the bug has damaged.
- `check` requires the cluster's list in each gateway's bundle, and `save` writes it there.

## Test

`RecoveryCopyTest` and `RevocationListTest.conflictingListIsEnforcedUntilAMergedListReplacesBoth`.

## Cost

One more frame on a storage connection whose ends have different lists; 0.3.0 ignores it. A node of 0.3.0 sends no list, so its conflict shows only after
its upgrade. A conflicting list is kept only in memory, and comes again with the next connection.

## Attempts that failed

None.
