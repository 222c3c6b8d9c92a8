# L19: a gateway served with another cluster's keyring

## Found by

A model that wrote none of the code, testing changes of gateways.

## Symptom

404 for existing records, and acknowledged writes that no other gateway saw.

## Cause

A keyring had no identity, and gateways compared only versions.

## Fix

`init` writes `key-fingerprint`, derived from the index secret, which a start and `recover` check. An older bundle gets it after its
catch-up, which counts only gateways with a compatible keyring (see L25). Twins: the credentials, the membership, the shard map and their ballots name their cluster.

## Test

`BundleFaultTest`.

## Cost

One more file in each bundle. The JSON documents have format version 2, and a start upgrades them.

## Attempts that failed

None.
