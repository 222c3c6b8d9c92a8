# Gateways stayed with an old PostgreSQL primary

**Found by** a model that wrote none of the code, testing PostgreSQL failover.

**Symptom.** An old primary restarted while the new one was briefly down. Requests were refused until the old one was stopped.

**Cause.** `Connector` starts with the last host that accepted a connection. The old primary accepts them, and then fails the durability check, since it has lost its standbys.

**Fix.** While a server fails that check, `ServerClient` checks the other hosts once a second, and moves to one that passes.
No request waits for the search, because a silent host would turn the reason in `status` into a timeout.

**Test.** `PostgresqlStandbyTest.gatewayLeavesAnOldPrimaryForTheHostWhoseCommitsAreDurable`.

**Cost.** One connection a second from each transport to each other host, while the server is refused.

**Attempts that failed.** None.

A second reader found that the search could also lead to an old primary that still has standbys. It now skips hosts on an older timeline; see `gatewayDoesNotLeaveAPromotedPrimaryForAnOlderTimeline`.
A tester then found that a slow login to the old primary undid the choice. A login now replaces only the host that it began with; see `slowLoginToAnOldPrimaryDoesNotLeadBackToIt`.
