# One record with an unknown outcome stopped `restore`'s repeated recreations

## Found by

A model that read the code while it fixed other bugs. The test first reproduced it, with a mock gateway.

## Symptom

After a change of leader, `restore --apply` exited with 6 and recreated none of the remaining records, if one of them had got a write with status 504 since the plan.

## Cause

A new plan with an `unrestorable` step ended the run.

## Fix

The command restores the other records, prints that step and exits with 1, as for an `unrestorable` step of the first plan.

## Test

`RestoreReplanningTest`.

## Cost

None.

## Attempts that failed

None.
