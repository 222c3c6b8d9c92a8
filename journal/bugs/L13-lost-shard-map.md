# L13: without `shards.json`, `keys retire` destroyed the key of child shards

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

After bundles were reinstalled from a current recovery copy, 321 of 600 records got 503 under a healthy status. `keys retire` then removed their key.

## Cause

The recovery copy lacked the shard map, a missing file was replaced by the initial map, and `status` and `keys` counted shards by the map alone.

## Fix

Each gateway lists the shards that its map lacks, from two sources: the Raft groups on its disk, and the children in its parents' replicated state. Such a shard counts as one without a leader, so `status` exits with 5, no member is drained and `erased_before` stands still. It is an obstacle for `keys retire`, as is a gateway that does not give the list.

`recovery-copy save` writes the cluster's map into each bundle, and `check` compares it.

## Test

`KeyringReplicationTest.keyIsKeptWhileAParentNamesAChildThatTheShardMapLacks` and `ShardSplitTest.recoveryNeedsNoBackupOfAChildUntilItHasServed`.

## Cost

One more call to each gateway for each report. A recovery copy of a split cluster needs a gateway of 0.4.0, and must be saved again after a split.

## Attempts that failed

None.
