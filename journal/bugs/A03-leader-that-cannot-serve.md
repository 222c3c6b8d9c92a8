# A leader that cannot serve keeps its shard

## Found by

A model that wrote none of the code, testing consensus.

## Symptom

One gateway stopped a shard while two others were healthy: its bundle's disk was full, it accepted no connections, or it could open none.

## Cause

Leadership depended only on Raft heartbeats and on the probes of the providers. A failed transfer was repeated after 3 s.

## Fix

Each member's `HealthMonitor` decides in every role whether it could serve, and the peers poll the verdict. A leader hands over after 3 s of any fault, to a member that was healthy for 3 s. A member is no target from 1 s of a fault on, so a fault that all share moves nothing. A former leader is held down for 20 s after its fault, and so is the target of two failed transfers in a row. The transfers to the preferred, a faster and a warmer member, and those for a drain or a cut, all use the verdict.

## Test

`FaultyLeaderTest`, `HealthMonitorTest`, `HoldDownsTest`.

## Cost

The status poll has one more field, which 0.3.0 ignores. A gateway of that release counts as healthy. Speed was not measured.

## Attempts that failed

None.
