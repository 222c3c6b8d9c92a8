# `import` stored a contained resource as a record

## Found by

A model that wrote none of the code, testing the fixes to the command line.

## Symptom

An input that mixed indented and one-line resources replaced a current record with a nested object.

## Cause

Such an input was read as NDJSON, and every line that was an object was stored.

## Fix

An input whose first value is valid and spans lines is a document. In NDJSON, a line after one that ends with
`[`, `,` or `:` is rejected if it is indented, or if the next line does not start an object: a comma or bracket follows a nested value.
Only an unindented resource that is itself truncated just after its nested object, with further records behind it, looks like a record after a truncated line.

## Test

`ImportFormatsTest.indentedResourceBeforeASingleLineResourceIsStoredWhole`, `nestedObjectOfARejectedResourceIsNotStored` and `unindentedNestedObjectIsNotStored`.

## Cost

A last record that follows such a truncated line is rejected too.

## Attempts that failed

Rejecting every line after such a line failed `badFirstLinesDoNotChangeHowTheOthersAreRead`.
