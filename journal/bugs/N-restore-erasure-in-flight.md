# `restore --apply` missed an erasure in flight

## Found by

A model that wrote none of the code, testing the fixes to the command line.

## Symptom

A record that was deleted just before one of the last stores existed after exit code 0.

## Cause

A delete is logged with its response, which waits for the directory backup. The last audit search ran before that.

## Fix

The search waits 10 s, which exceeds a write's deadlines. This is no barrier: a gateway that stalls for longer can still
log the delete too late, which is part of the open bug L9.

## Test

`BulkCommandsTest.restoreSeesADeleteThatIsLoggedAfterItsLastStore`.

## Cost

A restore that recreates a record takes 10 s longer, and a record that was erased meanwhile is readable for that time.

## Attempts that failed

None.
