# W5: getAll omitted the refused id

## Found by

A model that wrote none of the code, testing the HTTP path.

## Symptom

If the GET of an oversized record was refused, the exception had neither its index nor its id.

## Cause

Only failures of batches were annotated.

## Fix

`MultiRecordFetch` annotates both.

## Test

`ClientCallTest.getAllNamesTheOversizedRecordThatIsRefused`.

## Cost

None.

## Attempts that failed

None.
