# L18: a change of passphrase locked gateways out

## Found by

A model that wrote none of the code, testing the operator's commands.

## Symptom

After `keys change-passphrase DIR`, installed bundles that shared the passphrase file did not open.

## Cause

The command deleted the old passphrase, although it cannot know every keyring that uses the file.

## Fix

The old passphrase is archived as `FILE.replaced-N` until the operator deletes it. Keyring files open under archived passphrases; the check of a saved copy
ignores them. `status` and `safe-to-stop` report a gateway whose keyring the current passphrase does not open.

## Test

`DeploymentTest`, `BundleFaultTest`, `ClusterReportTest`.

## Cost

One more step for the operator.

## Attempts that failed

None.
