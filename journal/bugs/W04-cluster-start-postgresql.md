# W4: `cluster start` ignored `--postgresql` for an existing cluster

## Found by

A model that wrote none of the code, testing recovery.

## Symptom

The command exited with 0 and changed nothing. The option also turned off the check of `--nodes-per-provider`.

## Cause

`LocalTopology.updateTopology` did not compare the connections.

## Fix

A connection that the topology lacks gives exit code 2. The node count is compared with the first native provider.

## Test

`LocalClusterTest.reopeningRefusesAnotherPostgresqlProvider`.

## Cost

None.

## Attempts that failed

None.
