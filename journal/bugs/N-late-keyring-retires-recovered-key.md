# A late gateway's keyring retired the key of a recovered cluster

## Found by

A model that read the code while it fixed other bugs.

## Symptom

After `recover --accept-damage` with an old keyring, a gateway returned that had rotated and retired those keys. The others adopted its
keyring, and lost the key of every page that they had written since.

## Cause

Keyrings without a common generation cannot be compared, and a restored bundle must adopt such a keyring.

## Fix

A recovery that accepts damage writes `recovered-key.json`. Until its generation is retired, a keyring that lacks the current generation
conflicts. Pulls name that generation, so the late gateway exits as after [any other conflict](L25-diverged-keyring.md).

## Test

`LateGatewayTest.keyringThatLacksTheRecoveredGenerationNeitherServesNorSpreads`.

## Cost

The operator must replace the late gateway's keyring.

## Attempts that failed

None.
