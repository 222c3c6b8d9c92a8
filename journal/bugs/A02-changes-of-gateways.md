# Changes of gateways stop the cluster

## Found by

A model that wrote none of the code, testing consensus.

## Symptom

1. With one gateway down, a drain that was set and withdrawn left a shard without a leader for good.
2. After a gateway with closed internal ports was added, the old gateways refused every request.
3. After all three gateways were replaced by the manual's steps, no change was possible, `status` said healthy, and a restart stopped the shard.

## Cause

1. A joining member took a leader's report from before its addition for its removal, and erased itself as it became a voter.
2. Only the client port of a new gateway was probed.
3. The manual and `status` said to stop drained gateways before their removal, although they count towards the majority until then.

## Fix

1. A member erases itself only on a report that it requested after closing Ratis. The leader in it must have at least this membership version and must not be adding the member. A gateway also hosts each group whose newest reported log names it.
2. All three ports must complete a handshake.
3. The membership names its non-voting gateways. Once a gateway's replicas have moved, `membership apply` ends its vote, one gateway per step and only while
   a majority of the other voters answers. It counts as drained only then. No vote ends while a gateway of 0.3.0 answers, and to a silent one
   the step looks like a removal (`MembershipMessage`), so all releases count the same majorities. `status` reports a missing majority. A restarted gateway that may not lead gets no shard (A03).

## Test

`MemberRemovalTest`, `GatewayAdditionTest`, `GatewayDiagnosisTest`, `DrainedGatewayQuorumTest`, `MembershipChangeTest`, `MembershipTest`.

## Cost

A removal takes one more poll, and a drain one more version of the membership. A drain that outlasts `membership apply` needs the command again. The ports are probed from the gateway that takes the change, not from each.

## Attempts that failed

Hosting on any report that names the gateway reopened a removed replica when only an outdated peer ran. The log must be newer than the removal.
