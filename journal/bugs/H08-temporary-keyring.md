# H8: a temporary file kept a retired key

## Found by

A model that wrote none of the code, testing disks.

## Symptom

After a crash during `keys rotate`, a hidden file held a key that was later retired.

## Cause

Temporary files had random names, and nothing removed them after a crash.

## Fix

A wrapped file has one temporary name, which the next write replaces. A start deletes the bundle's other temporary files.

## Test

`BundleFaultTest.temporaryKeyringsAreDeleted`.

## Cost

None.

## Attempts that failed

None.
