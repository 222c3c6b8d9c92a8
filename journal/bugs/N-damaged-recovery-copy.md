# `recovery-copy check` approved a copy that `recover` refused

## Found by

A model that wrote none of the code, testing recovery.

## Symptom

The check exited with 0 for a copy with a flipped bit in `key-fingerprint`, or without `authority/keyring`.

## Cause

It read neither file.

## Fix

It sends the authority's keyring to a gateway like the others, and compares all fingerprints of the copy. It cannot unwrap a keyring, so equal damage to every fingerprint would pass.

A model that tested this fix found a twin: `shards.json` was read only after a split. The check now runs `recover`'s own check of the documents.

## Test

`RecoveryCopyDamageTest` and `RecoveryCopyTest`.

## Cost

None.

## Attempts that failed

None.
