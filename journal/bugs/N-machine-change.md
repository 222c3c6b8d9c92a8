# An edit of `machine` skipped the space check

## Found by

A model that wrote none of the code, testing the fixes of storage.

## Symptom

Going from six machines to three was accepted, and stores then got `disk_full`. `membership apply` printed "Nothing is left to move" while extents awaited copying.

## Cause

`MembershipChange` checked the space only for a step that starts a drain. The command ignored the repair backlog.

## Fix

The check also runs for a step that changes a node's machine. The command waits for the repair backlog, in which all extents count
until their leader has assessed the new machines. So is an addition that changes the layout, with the space that a probe of each new node reports.

## Test

`SpaceCheckTest.changeOfMachinesThatDoesNotFitIsRefused`, `MembershipChangeTest`, `MembershipExitCodeTest` and `MachineRedundancyTest.backlogShowsAChangeOfMachinesBeforeTheLeadersNextTick`.

## Cost

`membership apply` also exits with 7 while extents lack a copy for another reason.

## Attempts that failed

None.
