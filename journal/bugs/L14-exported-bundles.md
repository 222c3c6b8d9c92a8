# `import` executed the Bundles of an earlier export

## Found by

A model that wrote none of the code, testing backups.

## Symptom

A stream export of 0.2.0 lost, reverted and revived records, with exit code 0.

## Cause

Only a manifest turned the expansion of Bundles off, and 0.2.0 wrote stored Bundles as plain lines.

## Fix

A line with a Bundle that has an id is rejected unless `--bundles keep` or `expand` decides. That also covers exports of 0.1.0 and
directories without their manifest.

## Test

`ImportFormatsTest.bundleLineThatMayBeAnExportedRecordNeedsAMode`.

## Cost

NDJSON of Bundles with ids needs the option.

## Attempts that failed

None.
