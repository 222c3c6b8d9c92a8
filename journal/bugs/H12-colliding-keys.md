# H12: colliding JSON keys could slow a parser

## Found by

The model that checked whether Jackson's advisories can be reached.

## Symptom

By the advisories CVE-2026-160080 and CVE-2026-160388, chosen keys make each lookup slow. A client could send them, or store them for `export` to parse. No exploit was run.

## Cause

Jackson keeps the keys of a document in a hash table. Its parser of bytes always does, and only that parser reports byte offsets.

## Fix

`UntrustedJsonFactory` uses the parser of characters with the table turned off, and converts its offsets to bytes.

## Test

`UntrustedJsonFactoryTest`, `FhirResourceTest.clientsKeysEnterNoTable`, `StreamExportTest.keysOfARecordEnterNoTable`.

## Cost

Each key is a new string, and the body is decoded in a pass of its own; not measured. A syntax error's column and the limit of a key's length count characters.

## Attempts that failed

Jackson 2.23.2 was not served.
