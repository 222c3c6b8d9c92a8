# Of two simultaneous certificate revocations, one was lost

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

Both commands printed that the list was in effect, and one node was never revoked.

## Cause

No command locked the deployment directory while it read and replaced the list.

## Fix

`DeploymentLock` orders all changes of the list, the bundles, the recorded membership and the certificates. Of two simultaneous `init` commands, only one gets past the creation of `authority/`, so the other cannot delete its keys.

## Test

`DeploymentTest.simultaneousRevocationsAllTakeEffect`.

## Cost

A lock file in `authority/`.

## Attempts that failed

None.
