# `import` stored a contained resource as a record

## Found by

A model that wrote none of the code, testing the fixes to the command line.

## Symptom

An input that mixed indented and one-line resources replaced a current record with a nested object.

## Cause

Such an input was read as NDJSON, and every line that was an object was stored.

## Fix

An input whose first value is valid and spans lines is a document. In NDJSON, an indented line after a line that ends with
`[`, `,` or `:` is rejected. A nested object without indentation there cannot be told from a record after a truncated line.

## Test

`ImportFormatsTest.indentedResourceBeforeASingleLineResourceIsStoredWhole` and `nestedObjectOfARejectedResourceIsNotStored`.

## Cost

Not measured.

## Attempts that failed

None.
