# Gateways that started together could keep different clock ids

## Found by

A model, reading the code after a test's first keyed write had failed once, after the routing deadline. That this bug caused the failure is not proven.

## Symptom

The leader refuses each keyed write of a gateway with another clock id, and the client gets 503 `no_leader`. The fix of L2 introduced this.

## Cause

A gateway adopts only a later time. If two clocks differ by less than the latency between them, each looks earlier to the other.

## Fix

On such a tie, the clock with the higher id jumps forward by 3 s, and the other adopts it with the next heartbeat.

## Test

`ClusterClockTest.clocksThatStartTogetherAgreeOnAnIdDespiteLatency`.

## Cost

None.

## Attempts that failed

None.
