# An older file of an import replaced a newer one

## Found by

A model that wrote none of the code, testing with the files of other FHIR tools.

## Symptom

`export-9` replaced `export-10`. The top-level links of SMART Fetch stored deleted patients again. A bulk export without some of its files or lines gave exit code 0.

## Cause

Files were sorted as text, the last line won, and manifests were skipped.

## Fix

`FileOrder` sorts numbers by value, and `InputFiles` drops links to other inputs. `VersionTable` compares the versions of each id, and rejects a line if nothing shows the order. `BulkExports` compares manifests and logs with what was read.

## Test

`ImportOrderTest`.

## Cost

Up to 72 bytes of heap for each tracked id. A resumed import parses its finished files again.

## Attempts that failed

[import-identity.md](../import-identity.md) has the options.
