# `import` replaced records with resources that were not whole or current

## Found by

A model that wrote none of the code, testing with the files of other FHIR tools.

## Symptom

A SUBSETTED search result, a deletion marker or the resource of a failed response replaced the full record, with exit code 0.

## Cause

`import` read only `resourceType` and `id`.

## Fix

`RecordLine.interpretMeta` makes a SUBSETTED resource a create and a marker a deletion. `EntryParser` rejects a response without a status 2xx. An export writes a stored marker as an envelope.

## Test

`PartialResourceTest`.

## Cost

A gzip stream of 0.4.0 has nothing that marks it as an export. If it holds a marker that 0.4.0 stored, that line is a deletion unless `--bundles keep` is given.

## Attempts that failed

Rejecting every SUBSETTED resource was ruled out on paper: an export of a vault that holds one would no longer import.
