# A late gateway undid changes after an override

## Found by

A model that read the code while it fixed other bugs. A model that tested the first fix found that it was incomplete.

## Symptom

After an override, g0 and g1 revoked a token. g2 returned with changes that they had never seen. With as many changes it kept
admitting the token; with more, its credentials replaced theirs. The membership and the shard map had the same fault.

## Cause

An override gives up the overlap of majorities, so two histories can use the same versions.

## Fix

A gateway that caught up by an override sets `may_lack_changes` in its votes. A proposer that receives such a promise adds 1,000,000 to the
version, unless all gateways promised; a change that all voters promised clears the flag everywhere (`end-override`). It still skips
if there is a non-voter, which may be the missing gateway. A gateway that starts while another is
silent adopts the flag from its peers. The flag is in the acceptor's `.ballot` file. Release 0.3.0 ignores it and never sets it, so its proposers skip no versions. If the late
gateway returns before any change, its values still win. `membership apply` continues from the version in the reply.

## Test

`LateGatewayTest.revocationAfterAnOverrideOutlivesLostChanges` and `revocationAtAGatewayWithoutTheOverrideOutlivesLostChanges`.
`ReplicatedDocumentTest.changeAfterAnOverrideAndARestartOfAllOutlivesLostChanges`.
No test covers the adoption of the flag, which needs four gateways, or its clearing while there is a non-voter.

## Cost

The late gateway's changes are lost, which the override accepts. An override completes only once the gateway can write its `.ballot` files.

## Attempts that failed

The first fix kept the flag local to the overridden gateway. A revocation through a gateway that had kept running added only 1 to the
version, and the late gateway undid it.

The second kept it in memory, so a restart of all gateways lost it.
