# H12: records with long keys could exhaust `export` and `import`

## Found by

The model that checked whether Jackson's advisories can be reached.

## Symptom

The allocation for a series of records with long, distinct JSON keys grew with the square of their number. `export` parses bodies that any writer has stored.

## Cause

All lines shared one Jackson factory, which keeps and copies every key (CVE-2026-161181).

## Fix

Each parser gets its own factory, as in [the gateway](H02-client-exhausts-gateway.md).

## Test

`StreamExportTest.keysOfEarlierRecordsAreNotCopiedForLaterOnes`.

## Cost

Keys are decoded again for each line; not measured.

## Attempts that failed

Jackson 2.23.2 was requested again on 9 January 2027, and was not served.
