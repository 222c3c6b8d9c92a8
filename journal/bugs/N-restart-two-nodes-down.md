# A restarted shard waits for two nodes of one provider despite spares (open)

## Found by

A model that wrote none of the code, testing the fix for L12, which caused the bug.

## Symptom

A provider of six nodes crashed under load, and the gateways 0.1 s later. All restarted on intact disks, except two nodes. One shard answered `provider_unavailable` until those returned. No data was lost.

## Cause

The crash tore the last batch of the backup at that provider. The two silent nodes are a write quorum, so `BackupEndChecker` cannot tell that batch from a durable one that is newer than the directory.

## Fix

None yet. [The manual](../../docs/recovery.md#empty-and-old-directories) gives the way forward.

The checker could skip an unreadable last batch if the directory has applied the one before it and no marker follows, because such a batch holds no acknowledged delete.
It may hold acknowledged stores, though, and deletes if 0.3.0 wrote it. An old directory that lacks only those would then serve.

## Test

`BackupEndCheckerTest.currentDirectoryServesAfterATornBatchWhileTwoNodesAreDown`, an expected failure. Its controls have one stopped node, or no torn batch.

## Cost

None; the product is unchanged.

## Attempts that failed

None was implemented.
