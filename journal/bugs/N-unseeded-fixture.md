# Tests with seed 0 drew a new random sequence in every run

## Found by

A model that fixed another bug, when `BackupTest.statusCountsALostBackupCopyUntilTheNextFullBackup` failed once.

## Symptom

That test failed in 2 of 120 runs, with a backlog above the expected one.

## Cause

`SecureRandom.setSeed(long)` ignores 0, so `ShardFixture(0)` seeded itself. Why some sequences give the higher backlog was not traced.
The fixture answers each dropped put with `Unreachable`, and an unreachable node counts as a missing copy, so the sample can fall into a retry.

## Fix

The fixture passes the seed's bytes. Other seeds keep their sequences. No product code changed.

## Test

None of its own.
