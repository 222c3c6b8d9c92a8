# A11: SIGTERM on a leader fails large stores and exports

## Found by
A model that wrote none of the code, testing planned stops under load.

## Symptom
A store of 8 MiB that another gateway is still forwarding over a slow link ends in 504. Exports at the other gateways get 503 during the transfer.

## Cause
`OutboundLink.handleClose` reported every unanswered operation as unknown, even if its body was never sent. The drain ignored
messages that were still arriving. `ExportRoutes.fetchTags` looked for the leader once.

## Fix
A link that closes refuses the operations whose last chunk it never wrote, and the router repeats them. The drain waits until no forwarded operation
is arriving or running. An export's listing waits for a leader as a fetch does.

## Test
`LinkLivenessTest`, `ForwardedDrainTest`, `ExportTransferTest`.

## Cost
A stop can take up to 10 s longer, within its existing limit. In an outage, an export is refused after 1.75 s and not at once.

## Attempts that failed
None.
