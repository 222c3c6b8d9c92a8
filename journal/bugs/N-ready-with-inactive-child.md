# `/readyz` succeeded during a split while nothing was served

## Found by

A model that wrote none of the code, reading the splits of 0.3.0. The test first reproduced it.

## Symptom

During a split of the only shard, `/readyz` was 200 although the parent refused everything.

## Cause

A child that was not yet active counted as a served shard.

## Fix

Readiness needs an active shard that accepts operations.

Twin: `vadelma_unavailable_shards` counted a child without a leader before the split had started, and so raised a critical alert while all records were served.
It now counts only started shards. A started child without a leader still counts, because the router cannot tell whether it is active.

## Test

`RouterStatusTest` and `UnavailableShardsMetricTest`. Its `startedChildWithoutALeaderOrRecordsDoesNotCount` shows the started child (N-inactive-child-metric), and is expected to fail.
A fix must tell every gateway when the parent stops serving the child's records. The other test of that class then needs such a parent.

## Cost

None.

## Attempts that failed

None.
