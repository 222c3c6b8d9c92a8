# L24: a child kept the result of a write that a recovery undid

## Found by

A model that wrote none of the code, testing splits.

## Symptom

After `recover --shard PARENT` during a split, a repeated delete got 204 and the record stayed.

## Cause

The parent sent the results of idempotency keys to its child before its own backup held them.

## Fix

`ResultCopier` waits for the parent's backup before each request. That covers stores and a full recovery too.

## Test

`ResultHandoverTest`.

## Cost

A cutover waits for one more backup batch. Not measured.

## Attempts that failed

None was built. Clearing the child's results needs a command that replicas of 0.3.0 cannot decode.
