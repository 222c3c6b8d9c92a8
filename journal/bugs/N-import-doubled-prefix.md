# A hospital's backup was imported to `north/north/`

## Found by

A model that wrote none of the code, testing with the files of other FHIR tools.

## Symptom

With the `--id-prefix` that the manual prescribes, no record of the backup returned to its id, and the exit code was 0. Likewise, resources with ids that `/fhir` refuses were stored without a message.

## Cause

The prefix was prepended to every id, and those of an export have it already.

## Fix

An id that starts with the prefix stays. An export that has one id in both forms is reported, and a prefix without a final separator needs `--byte-prefixes`. Each resource that `/fhir` would refuse gets a message.

## Test

`PartialResourceTest.exportOfAHospitalGetsItsPrefixOnce` and the tests beside it.

## Cost

An id can no longer get the same prefix twice on purpose.

## Attempts that failed

None.
