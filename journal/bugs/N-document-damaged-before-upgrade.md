# A damaged document got a checksum at the upgrade

## Found by

A model that read the code while it fixed other bugs.

## Symptom

A credential whose prefix had changed in a file of release 0.3.0 stayed wrong at that gateway, with a valid checksum.

## Cause

Gateways compared only versions.

## Fix

Before it serves, a started gateway replaces its value if a majority has another one with the same version. Addresses are not compared, because
a wrong one shows in `status`.

Damage that raised the version number looked like a change, and undid what that gateway had missed, such as a revocation. The ballot file holds a second copy
of the document. A gateway or `recover` now exits with 2 if a file without a checksum differs from that copy only by a higher version (`LegacyVersionCheck`).
That covers the credentials, the membership and the shard map.

Open: a raised version still wins if the bundle has no ballot file, or if that file holds other content, as after an interrupted change.

## Test

`LateGatewayTest.documentThatWasDamagedWithoutAChecksumIsReplaced`. `versionThatWasDamagedWithoutAChecksumPreventsTheStart` and its control,
`fileWithoutAChecksumThatIsNewerThanItsBallotFileIsAccepted`, use the credentials.
`versionThatWasDamagedWithoutAChecksumOrABallotFileIsNoChange` shows the open part, and is expected to fail.

## Cost

An intact file is refused too if 0.3.0 recovered an old bundle that has ballot files, and the changes since that bundle cancel out. The error says to delete the ballot file.
A model that tested the fix showed that on real programs. The fix stays, since this refusal loses nothing, and the bug revived revoked tokens.

## Attempts that failed

Discarding a version that no other gateway has accepted was ruled out on paper. The same files result if the others were restored from older bundles, and
that version then holds acknowledged revocations. A gateway of 0.3.0 also spreads the damaged file by itself when it restarts.

Lowering the version to the ballot's without asking was ruled out on paper. After such a recovery all gateways could lower it, and the providers' copy would then outrank later revocations.
