# A refused replacement of a provider was half applied

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

`membership apply` exited with 5 for lack of space, but the new nodes were already active. Records went to them, and were lost when the operator
gave them larger, empty disks. If the old nodes shared a machine, all writes went to the new nodes and stopped when those were full, and
`safe-to-stop` approved the machine that held all copies.

## Cause

The check before the first step knew no space, and the addition was committed before the drain was checked. Each refusal became exit code 5.
`Redundancy.sharesMachines` looked only at the nodes that take new extents.

## Fix

- A gateway checks all steps first, with a probe of each new member (`POST /v1/admin/membership/check`). Every change of layout gets the space check.
- Successors are added as draining. One step activates them and drains their predecessors, so an interruption leaves no record on them.
- A failure after a committed step exits with 6, and names what has changed.
- `status` reports unused successors and active nodes of several operators. Shared machines count in every group that may hold extents.

## Test

`MembershipTest.wholeProviderIsReplaced`, `MembershipExitCodeTest`, `MembershipChangeTest` and `ClusterReportTest`.

## Cost

One more inspection for each edit. An edit that also removes a member starts only once that member is drained.
`status` cannot tell an unused successor from the newest node after its drain, so its warning names both.
A gateway of 0.3.0 has no such check; a refusal there leaves unused successors and exits with 6.

## Attempts that failed

None.
