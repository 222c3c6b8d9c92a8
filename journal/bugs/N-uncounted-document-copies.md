# `status` and `safe-to-stop` ignored the providers' copies of the credentials

## Found by

A model that read the code while it fixed other bugs. It was not reproduced on real programs.

## Symptom

A cluster was healthy, and a node safe to stop, while a peer of that node had no copy of the credentials, the membership or the shard map.

## Cause

Only the backup of the shards was counted.

## Fix

Each report lists the copies at the nodes. A node that answers without one is a redundancy problem. So is one that has only authentic copies older than the gateway's last backup, as after a missed change or a rollback.
The same check makes the gateways replace that copy within 2 s instead of a minute. An unreadable copy still counts for up to a minute, because another gateway may be writing it.

## Test

`DocumentBackupTest`, `DocumentCopyCheckTest` and `MissingDocumentCopyTest`.

`DocumentBackupTest.nodeWhoseCopyIsUnreadableLacksItsCopy` shows the unreadable copy (N-unreadable-document-copy), and is expected to fail.
A fix must read every copy for each report, which is up to twelve copies of the largest credentials.

## Cost

Up to three listings at each of twelve nodes for each report. A copy is read only if its node lists none that the gateway has verified as current.

## Attempts that failed

None.
