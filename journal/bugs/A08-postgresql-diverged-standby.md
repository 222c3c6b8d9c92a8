# A standby that could not follow the promoted one

## Found by

A model that wrote none of the code, testing the administration and failover of PostgreSQL.

## Symptom

After the documented failover, stores were refused without end, and `status` blamed the disk. A few stores were
acknowledged although the standby had none of them.

## Cause

The manual allowed promoting the standby that was behind. The other one stayed connected and reported a position of the
old timeline, which the checks believed.

## Fix

A standby counts only while it is streaming, and only up to the position that this primary has sent it. `status` names
one that is not streaming, and points to the standbys when puts fail. The manual says to promote the standby that is
ahead, and how to repair a diverged one. A gateway cannot do that repair.

## Test

`PostgresqlStandbyTest.standbyThatDoesNotStreamIsNamed`.

## Cost

A named standby that is catching up makes the server count as unreachable.

## Attempts that failed

None.
