# `import` accepted a plain stream export that was cut between lines

## Found by

A model that wrote none of the code, testing backups.

## Symptom

The import exited with 0 although records were missing.

## Cause

Plain NDJSON has no trailer.

## Fix

Release 0.5.0 [removed this fix](N-marker-in-old-import.md) from `export`; `import` still checks the files of 0.4.0.

The first line starts with a white-space marker, and only the last ends with CRLF (`StreamMarkers`). `import` removes both, and reports a start
without an end. Input without the start marker, such as an export of an earlier release, is read as before. Output that is cut to no bytes
still equals the export of an empty vault.

## Test

`StreamExportTest`.

## Cost

Eight bytes. A program that takes each line's bytes as the record sees white space around the first and last. A part of an export that has the
first line and not the last is reported as truncated. Release 0.3.0 would store the start marker with the first resource.

## Attempts that failed

Header and trailer lines were ruled out on paper, since FHIR tools reject them.
