# An audit log that returned to a clean stop showed no gap

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

After a gateway returned with an older disk, searches and `restore` missed the writes of its lost run, with exit code 0.

## Cause

The older log is a valid chain that ends with a stop. Nothing in the files tells that from a gateway that was down.

## Fix

Each gateway sends the number and MAC of its run's first block to all gateways, which keep them in `audit-starts.json`. A search collects them,
and reports an error for a run in its time range whose block is not in the log. It warns of a gateway that did not answer, such as one of 0.3.0.
A started gateway neither serves nor leads until another has answered that message. Runs of 0.3.0 stay unknown. `audit verify` still needs `--head`.

A rollback of all gateways loses all copies of the starts. If it loses writes, the cluster serves only after `vadelma recover`, which leaves a marker among
the starts. A search that reaches back before it warns, so `restore` sees a gap. Open: a rollback of all gateways that needs no recovery hides the reads of the lost runs.

The runs of a log that a new audit disk replaced count as archived files: a warning, or an error if `--from` or `--to` reaches into them.

The first fix sent each start only once, so each replaced data disk removed one copy for good, and the error vanished with the last. A model that wrote
none of the code found that by replacing disks. Each run of a gateway now also copies all starts from every other gateway, and repeats that call until it
succeeds. `status` does not wait for the copy.

## Test

`AuditRollbackTest`, and `AuditGapTest.rollbackToAGracefulStopIsReported`. The latter was an expected failure that gave the reader only the files,
which equal those of a gateway that was stopped for that time. It now also passes the starts.
`AuditRollbackTest` ends by deleting the start files of the two other gateways, one at a time.

`AuditStartTest` covers the wait, the recovery and a new disk. Its `rollbackOfAllGatewaysWithoutARecoveryIsAGap` is expected to fail.

## Cost

One small synced file write at each gateway for each start of any, and one call between each pair of gateways for a search.
A starting gateway makes one more call to each gateway, and serves up to 50 ms later. After a recovery, a `restore` of earlier writes needs `--accept-audit-gaps`.

## Attempts that failed

Reporting every pause between a stop and a start was ruled out on paper: each rolling restart would be a gap.

A prototype kept the starts in a `DocumentBackup`, on providers in memory. Each start read the set, added itself and wrote the next version. It found a lost run when gateways started one after another.
When two started at once, all four providers acknowledged both writes and kept only the first, because a copy of the same version counts as current. Gateways start together after a rollback of all.
A copy for each gateway avoids that, but nobody would replace a removed gateway's copy, which then keeps a PostgreSQL partition from being erased.

A fix is possible: make the starts a replicated document, and serve only after its backup was read and written. That adds a round of Paxos and of provider writes to every start,
needs a rule for gateways of 0.3.0, and puts a document at the providers of every cluster. It was not built, because the time left did not allow the fault and leakage suites to check it.
