# A damaged document got a checksum at the upgrade

## Found by

A model that read the code while it fixed other bugs.

## Symptom

A credential whose prefix had changed in a file of release 0.3.0 stayed wrong at that gateway, with a valid checksum.

## Cause

Gateways compared only versions.

## Fix

Before it serves, a started gateway replaces its value if a majority has another one with the same version. Addresses are not compared, because
a wrong one shows in `status`. Damage that raises the version number of such a file still looks like a change,
and undoes what that gateway has missed, such as a revocation.

## Test

`LateGatewayTest.documentThatWasDamagedWithoutAChecksumIsReplaced`. `versionThatWasDamagedWithoutAChecksumIsNoChange` shows the open part, and is expected to fail.

## Cost

None.

## Attempts that failed

Discarding a version that no other gateway has accepted was ruled out on paper. The same files result if the others were restored from older bundles, and
that version then holds acknowledged revocations. A gateway of 0.3.0 also spreads the damaged file by itself when it restarts.
