# A PostgreSQL member with a removed member's name was refused

**Found by** a model reading the fix for L4.

**Symptom.** The gateways demanded the removed member's `database_id`.

**Cause.** The deployment directory gave a name the same node id for ever, although ids must never be reused. The gateways record databases by id.
A running gateway also kept the removed member's client, by name.

**Fix.** Recording a removal frees the name, but not the id. The transport replaces a client whose id differs.
A directory that has not recorded the removal, as one of release 0.3.0 that missed it or made it, still gives the old id. No `database_id` is recorded for a member that 0.3.0 removed.

**Test.** `DeploymentTest.nodeThatTakesARemovedNodesNameGetsANewId` and `PostgresqlIdentityTest.memberThatTakesARemovedMembersNameUsesANewDatabase`.
`MembershipExitCodeTest.nodeWithTheNameOfAnUnrecordedRemovalGetsANewId` is expected to fail: `membership apply` chooses the ids before it reads the cluster's membership.

**Cost.** None.

**Attempts that failed.** None.
