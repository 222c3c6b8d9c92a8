# `recover` tries every pad for each fallback batch

## Found by

A model that wrote none of the code, testing backups.

## Symptom

After 170 s of failing full backups, the recovery of 2,663 records took 76 s. Nothing is lost.

## Cause

Nothing records which slot of pads a page of a fallback batch took. Pads and batches both accumulate until a full backup completes, so the work is quadratic.

## Fix

None.

## Test

`FallbackPadSearchTest` is expected to fail. It counts 497 trials for 7 batches.

## Cost

None.

## Attempts that failed

None was made.
