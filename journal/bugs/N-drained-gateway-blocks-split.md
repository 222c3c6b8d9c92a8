# A stopped, drained gateway blocked a split

## Found by

A model that read the code while it fixed other bugs. It was not reproduced on real programs.

## Symptom

`shards split` was refused until the gateway was removed, although `status` says to stop it. A running split did not drop its old copies.

## Cause

Two checks of `ShardSplitter` needed an answer from every gateway.

## Fix

They need answers only from voters. A drained gateway holds no replica.

Twin, found on real programs by a model that wrote none of the code: a running, drained gateway blocked `keys retire`, because the voters' keyrings were counted against all gateways.
A stopped one still blocks it, since its bundle holds the old key.

## Test

`DrainedGatewaySplitTest` and `DrainedGatewayKeyStatusTest`.

## Cost

None.

## Attempts that failed

None.
