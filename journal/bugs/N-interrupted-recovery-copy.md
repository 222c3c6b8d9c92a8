# An interrupted `recovery-copy save` left a hidden keyring

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

After a signal, a hidden directory kept the wrapped keyring, even after `keys retire` and the removal of the older copies.

## Cause

Only a `finally` block deleted the staging directory.

## Fix

Its name is visible, and it holds a lock. The next save into the same directory deletes each unlocked one, and those of 0.3.0.

## Test

`RecoveryCopyTest`.

## Cost

None.

## Attempts that failed

None.
