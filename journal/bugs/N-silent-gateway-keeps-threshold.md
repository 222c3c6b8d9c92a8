# A silent gateway without a replica keeps a vote threshold (open)

## Found by

A model that read the code while it fixed other bugs. It was not reproduced on real programs.

## Symptom

The thresholds of a majority name an uncommitted log entry that no log has any more. The shard has no leader until a silent gateway returns, although it is no member of the shard, or until the operator overrides the thresholds.

## Cause

`ThresholdReviewer` needs reports from all voting gateways. So does a start among such members.

## Fix

Open. Members whose disks rolled back across a change of members report the same states, and the silent gateway then holds committed entries.
A threshold would have to record the configuration of the log from which it was taken.

## Test

`ThresholdReviewerTest.silentGatewayWithoutAReplicaDoesNotKeepTheThreshold`, an expected failure.

## Cost

None yet.

## Attempts that failed

Asking only the members, if each log reaches its minimum, was rejected by reasoning: it would lower the thresholds after such a rollback too, and lose acknowledged writes to avoid an outage.
