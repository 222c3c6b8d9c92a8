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
An unindented resource that is truncated just after its nested object looks like a record after a truncated line. So the line is also rejected if the bad lines
before it have a key under which FHIR nests resources. Under any other key, an object with `resourceType` and `id` is not valid FHIR, and counts as a record.

## Test

`ImportFormatsTest.indentedResourceBeforeASingleLineResourceIsStoredWhole`, `nestedObjectOfARejectedResourceIsNotStored`, `unindentedNestedObjectIsNotStored` and
`nestedObjectThatEndsATruncatedResourceIsNotStored`.

## Cost

A last record that follows such a truncated line is rejected too, and so is any record that follows one with such a key.

## Attempts that failed

Rejecting every line after such a line failed `badFirstLinesDoNotChangeHowTheOthersAreRead`.
