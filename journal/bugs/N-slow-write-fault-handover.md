# A leader whose path to a provider carries no put hands over late

## Found by

A model that fixed [N-leader-behind-mtu-black-hole](N-leader-behind-mtu-black-hole.md), and measured the handover.

## Symptom

If the path carries small requests but no put, stores are refused for up to 20 s. After a complete cut, the leader hands over within 3 s.

## Cause

The steps run in sequence. The leader's puts and its write probe time out, another gateway passes four rounds of probes, one a second, and the fault lasts 3 s.

## Fix

None. With fewer rounds, gateways that differ by one round at the end of a provider's own fault would move leaders. Probing before any failure would cost each gateway
197 KB a second for each node, all the time.

## Test

`ProviderMonitorTest.successorProvesItsWriteAccessWithinTheHandoverTime` is expected to fail. It shows that the four rounds alone exceed 3 s.

## Cost

None.

## Attempts that failed

None was built.

It ended with [the paged engine](../deleting-the-paged-engine.md).
