# A partial recovery could replace an intact group of substitutes

## Found by
A model that read the moves off slow gateways. It was not reproduced on a cluster.

## Symptom
`recover` on two of five gateways would have replaced a shard whose three members had intact logs, and lost its last second of stores.

## Cause
A restored state was used once a majority of the placement had one. That proves that the old group cannot commit only if the placement is the group. Substitutes for slow members end that.

## Fix
Where substitutes can exist, a gateway waits for the states of all gateways, or for the override.

## Test
`SeedReviewerTest`.

## Cost
Such a recovery needs the override while any gateway is down.
