# A damaged document got a checksum at the upgrade

## Found by

A model that read the code while it fixed other bugs.

## Symptom

A credential whose prefix had changed in a file of release 0.3.0 stayed wrong at that gateway, with a valid checksum.

## Cause

Gateways compared only versions.

## Fix

Before it serves, a started gateway replaces its value if a majority has another one with the same version. Addresses are not compared, because
a wrong one shows in `status`. Damage that raises the version number of such a file still looks like a change.

## Test

`LateGatewayTest.documentThatWasDamagedWithoutAChecksumIsReplaced`.

## Cost

None.

## Attempts that failed

None.
