# H10: three places miss a revocation (partly open)

## Found by

Models reading the documentation and the code. The tests below reproduce each part.

## Symptom

1. The Java client sends its token to a server with a revoked gateway certificate.
2. A provider node that was down during a revocation, and that no gateway reaches within 1 s of its start, deletes for the revoked certificate.
3. A gateway that missed a token's revocation and reaches no peer serves metrics to that token.

## Cause

Each decides without the current list. Clients got none, `StartupGate` opened on a timeout, and metrics and status were exempt from the
check that the credentials are current.

## Fix

1. Clients enforce `revocations.crl` beside their CA file, and fetch `/v1/revocations` from another gateway every 10 s. A new revocation
   replaces their connections and TLS sessions. A client that has an old file and reaches only the thief cannot learn of it.
2. A node that restarts with data rejects deletes until two gateways have contacted it. A put cannot change an existing share.
3. `/metrics` is refused while the credentials may be outdated.

Four parts are open, because the member cannot tell the revoked caller from one that must be served:

- Such a node answers reads and puts after 1 s. `recover` reads with one gateway's certificate while all gateways are down, and a
  follower contacts a node only every 10 s.
- An isolated gateway serves `/v1/status` and `/v1/cluster`, from which `status` explains the loss of a majority. Refusing them needs
  a local interface for that diagnosis.
- A restarted gateway accepts a revoked gateway certificate until it has reached a peer or a provider node with the list. Refusing until two peers have answered
  would hide its state from the one running peer, which `status` and the override need.
- A client that lacks the list and reaches only the thief sends its token.

## Test

`MissedRevocationTest`, `ClientRevocationTest` and `IsolatedGatewayAccessTest`. Expected failures:
`providerNodeThatNoGatewayReachesRefusesTheRead` and `ThePut`, `gatewayThatReachesNoPeerRefusesTheRevokedCertificate`,
`clientWithoutTheListSendsNoTokenToARevokedCertificate` and `gatewayThatMissedARevocationRefusesItsStatus`.

## Cost

Each client sends one more request every 10 s. A restarted node can reject deletes for 10 s, or for as long as only one gateway reaches it;
leaders repeat them. A gateway without a majority exports no metrics.

## Attempts that failed

Rejecting the deletes of write probes too left them on the node for good, which `RepairTest` showed.
