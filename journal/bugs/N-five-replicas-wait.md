# Five replicas wait for a dead gateway if another has an empty disk

## Found by

A model that read the code.

## Symptom

One of five gateways is dead, another has an empty disk, and the other three restart. They wait for the dead one, or for the override.

## Cause

A restarted member distrusts its own disk. An entry may have been committed by it, the dead gateway and the wiped one, and the two other members cannot exclude that.

## Fix

None. Without the wait, one restored disk among the three could lose an acknowledged write, and a restored disk equals a crashed one.

## Test

`VoteThresholdRuleTest.fourOfFiveMembersSufficeIfOneHasAnEmptyDisk` is expected to fail.

## Cost

None.

## Attempts that failed

None was made.
