# A padded media type stopped `import`

## Found by

A model that wrote none of the code, testing backups.

## Symptom

Every run ended with exit code 6 at one envelope.

## Cause

A `media_type` with a leading space is not a valid header value.

## Fix

`import` strips the surrounding white space.

## Test

`BulkCommandsTest.importHonoursConditionsAndSendsTheLineAfterARefusedOne`.

## Cost

None known.

## Attempts that failed

None.
