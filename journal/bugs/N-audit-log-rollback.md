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
Requests do not wait for that message, which is repeated every 200 ms: a run that ends before any other gateway has it stays unknown, as do
runs of 0.3.0 and a rollback of all gateways at once. `audit verify` still needs `--head`.

The first fix sent each start only once, so each replaced data disk removed one copy for good, and the error vanished with the last. A model that wrote
none of the code found that by replacing disks. Each run of a gateway now also copies all starts from every other gateway, and repeats that call until it
succeeds. `status` does not wait for the copy.

## Test

`AuditRollbackTest`, and `AuditGapTest.rollbackToAGracefulStopIsReported`. The latter was an expected failure that gave the reader only the files,
which equal those of a gateway that was stopped for that time. It now also passes the starts.
`AuditRollbackTest` ends by deleting the start files of the two other gateways, one at a time.

## Cost

One small synced file write at each gateway for each start of any, and one call between each pair of gateways for a search.
A starting gateway makes one more call to each gateway.

## Attempts that failed

Reporting every pause between a stop and a start was ruled out on paper: each rolling restart would be a gap.
