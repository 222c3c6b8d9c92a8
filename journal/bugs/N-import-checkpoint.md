# `import --checkpoint` skipped lines, or could not resume

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

After a resume, entries of NDJSON Bundles with carriage returns were missing, with exit code 0. A checkpoint in the input
directory prevented any resume.

## Cause

The JSON parser counts a bare CR as a line, which inflated the saved position. The checkpoint became an input.

## Fix

An entry of an NDJSON line has that line's number. The checkpoint is left out of directories.

## Test

`ImportFormatsTest.carriageReturnsDoNotAdvanceTheLineNumberOfNdjson` and `importResumesWithinABundleOnOneLine`.

## Cost

Checkpoints have format 2. An earlier one may be inflated, so it is refused and the import starts over.

## Attempts that failed

None.
