# `status` said unavailable after a PostgreSQL restart

## Found by

A model that wrote none of the code, testing the administration and failover of PostgreSQL.

## Symptom

`status` exited with 5 while all requests succeeded, after a restart, a failover or terminated sessions.

## Cause

The status probe has its own session, which had died while idle.

## Fix

A request whose idle session is disconnected is repeated once on a new one, unless it has timed out. A primary that goes
silent closes no connection, so all transports of a gateway share the last host that accepted one, and discard sessions
to another host.

## Test

`PostgresqlIdentityTest.firstRequestAfterARestartSucceeds` and
`PostgresqlStandbyTest.idleSessionFollowsAFailoverFromASilentPrimary`.

## Cost

Not measured.

## Attempts that failed

None.
