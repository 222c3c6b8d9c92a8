# A DNS outage deposes a leader, or ends a node for good

## Found by

A model that wrote none of the code, testing faults of the environment.

## Symptom

While host names did not resolve, a healthy leader was deposed and none was elected. A node that started then exited with 2, which systemd does not restart.

## Cause

`PeerMonitor` took each fast failure for a closed port, and the election needed new lookups. Every failure to bind counted as a configuration mistake.

## Fix

A failed lookup does not count as a stopped peer. Nodes set the JDK's `networkaddress.cache.stale.ttl`, so the last address of a name stays in use for 7 days while its lookups fail. A node whose own host name does not resolve, or whose address is not assigned to the machine, exits with 75.

## Test

`NodeRuntimeTest`. Its case of an unassigned address fails without the check (exit code 0) and without the mapping (74). No test covers the change in `PeerMonitor`.

## Cost

A node with a misspelt host name or address is restarted every 2 s.

## Attempts that failed

None.
