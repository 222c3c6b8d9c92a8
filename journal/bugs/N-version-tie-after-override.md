# A late gateway undid changes after an override

## Found by

A model that read the code while it fixed other bugs.

## Symptom

After an override, g0 and g1 revoked a token. g2 returned with changes that they had never seen. With as many changes it kept
admitting the token; with more, its credentials replaced theirs. The membership and the shard map had the same fault.

## Cause

An override gives up the overlap of majorities, so two histories can use the same versions.

## Fix

A gateway that caught up by an override adds 1,000,000 to the version of each change, until all gateways have answered one. If the late
gateway returns before any change, its values still win. `membership apply` continues from the version in the reply.

## Test

`LateGatewayTest.revocationAfterAnOverrideOutlivesLostChanges`.

## Cost

The late gateway's changes are lost, which the override accepts.

## Attempts that failed

None.
