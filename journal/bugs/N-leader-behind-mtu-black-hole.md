# A leader that alone cannot write to a provider keeps its shard

## Found by

A model that wrote none of the code, testing the core.

## Symptom

While the leader's packets of over 1,400 bytes to one provider were dropped, every store was refused.

## Cause

Only small probes decided on a handover, and they passed.

## Fix

When a leader's puts fail at a provider, its `WriteProber` sends write probes there, and the other gateways do too if those fail. A failure is a fault for `HealthMonitor` (A03) only if another member's probes succeed. So a provider that takes no writes from anyone moves no leader. The former leader probes until it succeeds.

## Test

`FaultyLeaderTest`, `HealthMonitorTest`, `ProviderMonitorTest`. Its `writeProberDetectsAPathThatCarriesALogBatchButNoFlush` is an expected failure.

## Cost

While a provider is unwritable, each gateway sends 64 shares a second (197 KB) to each of its nodes. The handover took under 20 s, against 3 s for a complete cut. A path that carries a full log batch but no flush is not detected.

## Attempts that failed

Probes of one share missed a path that carries no larger put. Handing over to any healthy member chose one that had not yet probed the provider.

It ended with [the paged engine](../deleting-the-paged-engine.md).
