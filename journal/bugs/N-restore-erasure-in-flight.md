# `restore --apply` missed an erasure in flight

## Found by

A model that wrote none of the code, testing the fixes to the command line.

## Symptom

A record that was deleted just before one of the last stores existed after exit code 0.

## Cause

A delete is logged with its response, which waits for the directory backup. The last audit search ran before that.

## Fix

An audit search waits for each gateway's deletes in flight, and reports an error if one is unanswered after 15 s. Later deletes
[fail the store's condition](L09-restore-erasure.md).

## Test

`AuditSearchTest.searchIncludesADeleteThatIsAppliedAndUnanswered`.

## Cost

A search starts up to one delete's latency later.

## Attempts that failed

A wait of 10 s before a last search was no barrier: a gateway can stall for longer.
