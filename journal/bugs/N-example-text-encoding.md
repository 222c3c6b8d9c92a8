# `records.py` stored text in Latin-1

## Found by

A model that wrote none of the code, testing clients and connectors.

## Symptom

A string or a file in text mode with the name Mäkelä was stored in ISO 8859-1, so the record was no longer valid JSON.

## Cause

`http.client` encodes a `str` body that way.

## Fix

The example encodes a string as UTF-8. It rejects a file in text mode, whose encoding and line ends are lost on reading.

## Test

`ExamplesTest.pythonExampleStoresTextAsUtf8AndRejectsATextFile`.

## Cost

Files must be opened with `rb`.

## Attempts that failed

None.
