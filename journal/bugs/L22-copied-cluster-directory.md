# L22: commands on a copied cluster directory acted on the original

## Found by

A model that wrote none of the code, testing recovery.

## Symptom

`cluster start --dir COPY` reported the original as the copy, so writes vanished at the copy's restart. `cluster stop --dir COPY` stopped the original.

## Cause

The copied pid files were trusted, and `cluster.json` has absolute paths.

## Fix

A process counts as a node only if it runs in this directory. `LocalCluster` resolves the paths of `cluster.json` against `--dir`, which also covers a moved directory. Starting a copy beside its original exits with 2, because the ports are in use.

## Test

`LocalClusterTest`.

## Cost

None.

## Attempts that failed

None.
