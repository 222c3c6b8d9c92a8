# L25: keyrings with other secrets tied in version

## Found by

A model that wrote none of the code, testing recovery.

## Symptom

After a recovery, `recovery-copy` saved and approved a late gateway's keyring, which lacked the key in use.

## Cause

The version is a sum of generation numbers, and a recovery from a copy forks their history.

## Fix

Two keyrings conflict unless one can descend from the other (`Keyring.canDescendFrom`). No conflicting value is accepted or committed, and
its gateway's votes and pulls do not count. The first pull after a silence asks for the whole keyring, which works with 0.3.0 too.
A gateway in conflict with a majority exits with 2, and keeps its file.

## Test

`BundleFaultTest.divergedKeyringNeitherServesNorSpreads`.

## Cost

The operator must replace the late gateway's keyring.

## Attempts that failed

None.
