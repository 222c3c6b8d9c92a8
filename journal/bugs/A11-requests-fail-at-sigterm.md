# A11 (open): SIGTERM on a leader fails large stores and exports

## Found by
A model that wrote none of the code, testing planned stops under load.

## Symptom
A store of 8 MiB that another gateway is still forwarding over a slow link ends in 504. Exports at the other gateways get 503 during the transfer.

## Cause
`OutboundLink.handleClose` reports every unanswered operation as unknown, even if its body was never sent. By reading, the drain also ignores
messages that are still arriving. `ExportRoutes.fetchTags` looks for the leader once.

## Fix
None yet. The router should repeat unsent operations, the drain should wait for inbound links, and a listing should wait for a transfer.

## Test
`LinkLivenessTest.unsentLargeStoreIsRefusedWhenTheLinkCloses` and `ExportTransferTest`, which are expected to fail. No test covers the drain.

## Cost
None.

## Attempts that failed
No fix was attempted.
