# A Bundle's creates replaced other patients

## Found by

A model that wrote none of the code, testing with the files of other FHIR tools.

## Symptom

Three transactions that each created a person with the id `1` left one of four patients, with exit code 0. `PUT Patient?identifier=X` replaced a patient with another identifier, and `ifNoneExist` dropped a new one.
A DELETE below one hospital's base URL deleted the record without a prefix. A transaction with a PUT and a DELETE of one id depended on their order.

## Cause

The resource's id alone named the record. A search was compared with the entry's resource, never with the stored one, and the base of a URL was cut off.

## Fix

`EntryParser` turns each request into a condition, and `ConditionalWriter` compares the stored record after a 412. `BundleCheck` rejects a transaction, or the entries that refer to a conflicting one,
before any write. `--new-ids` assigns ids as a server does.

## Test

`BundleRequestTest`; `BulkCommandsTest.importHonoursConditionsAndSendsTheLineAfterARefusedOne`. The latter had asserted the bug: it expected exit code 0 for an `ifNoneExist` whose record lacked the identifier.

## Cost

One read for each patient of a Synthea Bundle, and one for each create without a UUID in a transaction. A second import of a Bundle reads each record.

## Attempts that failed

[import-identity.md](../import-identity.md) has the options.
