# `import` rejected a bulk export's deletions

## Found by

A model that wrote none of the code, testing the fixes to the command line.

## Symptom

A Bundle with an `id` in a `deleted` file was rejected, and its records stayed.

## Cause

Every Bundle line with an `id` counted as a possible record of an export.

## Fix

A `transaction` of only deletes in a directory named `deleted` is applied. Elsewhere it needs `--bundles`.

## Test

`ImportFormatsTest.bundleLineWithAnIdIsAppliedOnlyAsABulkExportsDeletions`.

## Cost

Not measured.

## Attempts that failed

None.
