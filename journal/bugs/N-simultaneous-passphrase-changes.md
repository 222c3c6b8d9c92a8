# Two runs of `keys change-passphrase` could lose a passphrase

## Found by

A model that read the code. It was reproduced in a test, not on real programs.

## Symptom

The test showed a run that replaced the passphrase in the middle of another. The loss itself is known from reading: a run that pauses after it has looked for
`PASSPHRASE_FILE.previous` later overwrites that file, while keyrings still need the passphrase in it.

## Cause

Each keyring had a lock, but the passphrase file had none.

## Fix

A run holds `PASSPHRASE_FILE.lock` from that look until the old passphrase is archived.

## Test

`DeploymentTest.passphraseChangeWaitsForAnotherRun`.

## Cost

An empty lock file stays beside the passphrase file.

## Attempts that failed

None.
