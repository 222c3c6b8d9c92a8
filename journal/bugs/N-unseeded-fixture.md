# Tests with seed 0 drew a new random sequence in every run

## Found by

A model that fixed another bug, when `BackupTest.statusCountsALostBackupCopyUntilTheNextFullBackup` failed once.

## Symptom

That test failed in 2 of 120 runs, with a backlog above the expected one.

## Cause

`SecureRandom.setSeed(long)` ignores 0, so `ShardFixture(0)` seeded itself. With seeds 0 to 149, 8 of the test's 300 runs failed, for two reasons.
The reported backlog was true in both, and the test was wrong.

| Runs | Traced seed | Cause |
| --- | --- | --- |
| 2 | 79 | A dropped put makes its node unreachable for up to 100 ms, and its copies then count as missing. The sample fell into such a retry. |
| 6 | 44 | 20 s of failed full backups spent the [idle write budget](../write-budgets.md), so no full backup followed. It followed the next request at once. |

## Fix

The fixture passes the seed's bytes. Other seeds keep their sequences. No product code changed.
The test takes its sample when all nodes are reachable, and sends one fetch before the copy is lost. It expects the same counts, still without a request after the loss.

## Test

It now also runs with both traced seeds, and passed all 600 runs with seeds 0 to 299.
