# A stopped, drained gateway blocks `keys retire`

## Found by

A model that fixed [the same refusal of a split](N-drained-gateway-blocks-split.md).

## Symptom

`keys retire` exits with 5 until the gateway is started or removed, although the manual lets a drained gateway stop.

## Cause

Every member must answer, and the stopped gateway still has the old key.

## Fix

None. Removing the gateway, which includes erasing its bundle, ends the refusal.

## Test

`DrainedGatewayKeyTest` is expected to fail.

## Cost

None.

## Attempts that failed

Ignoring silent gateways without a vote passed the test, and loses no record, because they have no replica. It was dropped:
the command would report a key as retired while a member's disk still holds it, so old shares would stay readable without the operator's knowledge.
