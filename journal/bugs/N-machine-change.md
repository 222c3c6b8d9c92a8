# An edit of `machine` skips the space check (open)

## Found by

A model that wrote none of the code, testing the fixes of storage.

## Symptom

Going from six machines to three was accepted, and stores then got `disk_full`.

## Cause

`MembershipChange` checks the space only for a step that starts a drain.

## Fix

None yet. The check should run for every step that changes a provider's layout.

## Test

`SpaceCheckTest.changeOfMachinesThatDoesNotFitIsRefused`, which is expected to fail.

## Cost

None.

## Attempts that failed

None.
