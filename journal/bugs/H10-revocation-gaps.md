# H10: three places miss a revocation (open)

## Found by

Models reading the documentation and the code. The tests below reproduce each part.

## Symptom

1. The Java client sends its token to a server with a revoked gateway certificate.
2. A provider node that was down during a revocation, and that no gateway reaches within 1 s of its start, deletes for the revoked certificate.
3. A gateway that missed a token's revocation and reaches no peer serves metrics to that token.

## Cause

Each decides without the current list. Clients never get one, `StartupGate` opens on a timeout, and metrics and status are exempt from the
check that the credentials are current.

## Fix

None yet. Left to try:

1. Put the signed list beside `cluster.json`, let clients fetch newer ones from the gateways, and check each connection against it.
2. Let a node wait for two gateways without a timeout. Tools that use one gateway's bundle, such as `recover`, then need another way in.
3. An isolated gateway cannot tell a revoked token from a valid one, so it would refuse metrics and status to all. Diagnosing the loss of
   a majority then needs a local interface.

## Test

Expected failures: `MissedRevocationTest.clientSendsNoTokenToARevokedCertificate` and `providerNodeThatNoGatewayReachesRefusesTheDelete`;
`IsolatedGatewayAccessTest`.

## Cost

None.

## Attempts that failed

None was made.
