# `delete` exited with 0 for a list with trailing spaces

## Found by

A model that wrote none of the code, testing with lists as people save them.

## Symptom

Every record of the list remained. A message named the lines only if the credential had the `read` right.

## Cause

Spaces are part of an id, and deleting an absent record succeeds.

## Fix

`IdTypos` recognizes copying mistakes. Such an id is deleted with `If-Match: *`, which needs no `read` right, and 412 makes the exit code 1, or 3 for a single id.

## Test

`IdTyposTest`; `BulkCommandsTest.deletionOfAnIdWithATypoFailsUnlessItHasARecord`.

## Cost

A second write for such an id, so that `restore` sees the deletion. If a real id has such a form, a repeated run of its list exits with 1.

## Attempts that failed

Two were ruled out on paper. Trimming would delete `a` for the valid id `a `. Failing on every absent id would fail the rerun that exit code 6 asks for.
