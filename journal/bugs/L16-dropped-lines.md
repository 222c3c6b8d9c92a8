# Imports and stream exports hid missing records

## Found by

A model that wrote none of the code, testing backups and recovery.

## Symptom

`import` dropped a line after a refused one with its id, and one of two zip members of one name. A stream export without its
unreadable records imported with exit code 0.

## Cause

A chained future passed the refusal on. The zip file system keeps one member for a name. Only a manifest recorded unreadable
records.

## Fix

The next line is sent after a refusal. Repeated names are refused, and skipped hidden files are named. The stream ends with a line
that `import` reports. A truncation at a line end is [reported too](N-plain-export-truncation.md).

## Test

`StreamExportTest`, `ImportFormatsTest.zipWithARepeatedNameIsRefused`, `BulkCommandsTest`.

## Cost

An incomplete stream has one line that is no record.

## Attempts that failed

None.
