# A restarted shard waited for two nodes of one provider despite spares

## Found by

A model that wrote none of the code, testing the fix for L12, which caused the bug.

## Symptom

A provider of six nodes crashed under load, and the gateways 0.1 s later. All restarted on intact disks, except two nodes. One shard answered `provider_unavailable` until those returned. No data was lost.

## Cause

The crash tore the last batch of the backup at that provider. The two silent nodes are a write quorum, so `BackupEndChecker` could not tell that batch from a durable one that is newer than the directory.

## Fix

The other providers list the batch's [trailer](L12-old-directory-served.md), which shows whether the directory has applied it. The wait remains only for a torn batch that 0.3.0 wrote.

Twins: drained nodes that are down no longer count as a quorum. A follower that restarted under a running leader no longer counts as the first leader after a start;
a model that tested faults had found the same outage after a planned handover.

## Test

`BackupEndCheckerTest.currentDirectoryServesAfterATornBatchWhileTwoNodesAreDown`, and `oldDirectoryIsRefusedAfterATornBatchWhileTwoNodesAreDown` for the opposite case;
`VoteThresholdTest.startTermExcludesTheTermOfALeaderThatKeptRunning`.

## Cost

That of the trailers.

## Attempts that failed

Trusting a majority of gateways that kept their state was rejected by reasoning: gateways that were restored from snapshots give the same evidence.
