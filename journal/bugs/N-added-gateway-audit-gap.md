# A gateway that was added after the backup counted as an audit gap

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

`restore --apply` exited with 2 and "the log was created at", although no log was missing. The only way on also accepted real gaps.

## Cause

A search warned of every log that began inside its time range. Nothing told a new gateway from one with a new audit disk.

## Fix

A new gateway must run before it is added. The gateway that adds it records the time among the [starts](N-audit-log-rollback.md), and sends it to all.
A search omits the warning if the log's first block is an announced start that precedes that time.

The warning stays without that evidence: for a name with a revocation, which an earlier member may have had, for an addition by release 0.3.0,
and if the new gateway's clock is ahead by more than the time from its start to its addition.

## Test

`AuditStartTest.logThatIsOlderThanTheAdditionOfItsGatewayHasNoGap`, with a replaced disk as the control. It injects the addition; the call from a change of membership was checked only by hand on a cluster.

## Cost

One synced file write at each gateway for each added gateway.

## Attempts that failed

The absence of earlier starts was rejected as evidence by reasoning: release 0.3.0 announced none.
