# `erased_before` passed shares that a removed member had not erased (partly open)

## Found by

A model that fixed [H7](H07-erasure-time-inferred.md). It was reproduced in a test.

## Symptom

After `membership apply` had removed a storage member, the erasure time passed deletions whose shares were still on that member's disks. The command did not say so.

## Cause

The time covers only current members. A removed member's certificate is revoked and its machine may be dead, so it can confirm nothing.

## Fix

`membership apply` refuses to remove a storage member, with exit code 5, unless `--erased NAME` confirms that its disks are erased or destroyed. It checks first that the member
is drained. Until the removal, a stopped member holds the time back.
A model that tested this fix found that `status` still advised the old order of steps; it now names the new one.

Still open: the gateways do not record the confirmation. A removal with the command of 0.3.0, or directly with `PUT /v1/admin/membership`, needs none.
Such a node has one share of a page, which is useless once another provider has erased its own.

## Test

`MembershipTest.providerNodeIsReplaced` and `ClusterReportTest.drainedNodeIsToBeErasedBeforeItsRemoval`. `ErasureTrackerTest.timeDoesNotPassSharesThatARemovedNodeHasNotErased` is expected to fail.

## Cost

A script that removes storage members must erase their disks first, and pass `--erased`.

## Attempts that failed

Holding the time back after a removal was rejected without being run. Nothing would ever release it, and a gateway that joins later would not know of the removed member.
Both need a replicated record of removals and confirmations.
