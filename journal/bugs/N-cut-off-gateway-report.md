# A gateway that alone is cut off from a provider reports the cluster as unavailable (open)

## Found by

A model that wrote none of the code, testing the core.

## Symptom

One gateway alone was cut off from a provider. Its `GET /v1/cluster` gave the health `UNAVAILABLE`, although every gateway served all requests.
`vadelma status` was not affected.

## Cause

`ClusterSnapshot.describeProvider` needs a node that answers the reporting gateway's own probes, even if every shard's leader reaches the provider.

## Fix

None. `vadelma status` relies on that verdict to ask another gateway.

## Test

`ClusterReportTest.clusterIsAvailableIfOnlyTheReportingGatewayIsCutOffFromAProvider` is expected to fail.

## Cost

None.

## Attempts that failed

None was built.
