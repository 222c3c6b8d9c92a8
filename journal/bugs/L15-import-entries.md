# `import` stored what its input did not ask for

## Found by

A model that wrote none of the code, testing backups and recovery.

## Symptom

`$validate` entries and entries with false conditions replaced or deleted records. A bad first line made NDJSON one document.

## Cause

`BundleExpander` read only the method and URL. The detection of documents ignored the file name and accepted only a record as the
second line.

## Fix

Conditions become preconditions. Operations, searches that the vault cannot evaluate and a `PUT` to another id are bad entries.
`InputLayout` looks past bad lines, and a collection line is treated alike with or without an id.

## Test

`ImportFormatsTest`; `BulkCommandsTest.importHonoursConditionsAndSendsTheLineAfterARefusedOne`.

## Cost

The first line of an `.ndjson` file has the same size limit as the others.

## Attempts that failed

None.
