# A batch waited 28 s for a missing leader

## Found by

A model that wrote none of the code, reading the HTTP interface of 0.3.0. The test first reproduced it.

## Symptom

A batch of 1,024 ids took 28 s on a shard without a leader, although one wait has 1.75 s.

## Cause

Each group of 64 ids waited anew.

## Fix

Once a fetch has found no leader, the batch's remaining ids of that shard get `no_leader` at once.

## Test

`BatchGetTest.batchWaitsForAMissingLeaderOnlyOnce`.

## Cost

Those ids are refused even if a leader appears meanwhile.

## Attempts that failed

None.
