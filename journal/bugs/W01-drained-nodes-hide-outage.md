# W1: drained nodes hid a provider's outage

## Found by
A model that wrote none of the code, testing disk faults on release 0.3.0.

## Symptom
A provider was replaced, its drained nodes still ran, and all new nodes were down. Fetches and 404s were answered, `status`
called the provider available, and `/readyz` gave 200.

## Cause
A reply from any member counted as contact with its provider, for the barrier and for the list of unreachable providers.

## Fix
A node counts only while it is in use: it may take new extents, or the directory places an extent of the shard on it. The barrier,
its probes, the unreachable providers and the backup's check of recent contact use that one flag. `status` and `/readyz` follow the leaders.

## Test
`OperatorChangeTest.drainedNodesDoNotHideAnOutageOfTheirProvider`, also across a change of leader.

## Cost
Fetches from the cache are refused during such an outage, as promised.

## Attempts that failed
None.
