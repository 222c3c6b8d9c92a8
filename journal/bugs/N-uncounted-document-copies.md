# `status` and `safe-to-stop` ignored the providers' copies of the credentials

## Found by

A model that read the code while it fixed other bugs. It was not reproduced on real programs.

## Symptom

A cluster was healthy, and a node safe to stop, while a peer of that node had no copy of the credentials, the membership or the shard map.

## Cause

Only the backup of the shards was counted.

## Fix

Each report lists the copies at the nodes. A node that answers without one is a redundancy problem. A copy of an older version still counts, until the check that runs every minute replaces it.

## Test

`DocumentCopyCheckTest` and `MissingDocumentCopyTest`.

## Cost

Up to three listings at each of twelve nodes for each report.

## Attempts that failed

None.
