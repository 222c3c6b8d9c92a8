# A leftover write probe prevented a truncation

## Found by

A model that wrote none of the code, testing the administration and failover of PostgreSQL.

## Symptom

After a stalled standby and a restart of the gateways, deleted shares stayed in a partition's file beyond the erasure
deadline.

## Cause

A leader deleted its write probe only after a probe had succeeded. No listing covers that extent, so one that was left
kept its partition from becoming empty.

## Fix

The maintenance before each truncation deletes the probe extent. A probe needs only its acknowledgement, so this is safe
at any time.

## Test

`PostgresqlIdentityTest.leftoverWriteProbeIsDeleted`.

## Cost

At most one more round trip each second for each transport; not measured.

## Attempts that failed

None.
