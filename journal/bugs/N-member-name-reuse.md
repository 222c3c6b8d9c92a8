# A PostgreSQL member with a removed member's name was refused

**Found by** a model reading the fix for L4.

**Symptom.** The gateways demanded the removed member's `database_id`.

**Cause.** The deployment directory gave a name the same node id for ever, although ids must never be reused. The gateways record databases by id.
A running gateway also kept the removed member's client, by name.

**Fix.** Recording a removal frees the name, but not the id. The transport replaces a client whose id differs.
`membership apply` chose the ids before it read the cluster's membership, so it gave the old id after an interrupted removal or from an old directory.
It now first adopts the cluster's ids, and reserves all lower ones.

Still open: the cluster does not record its highest id, which would change the membership's format. So a directory that never saw the newest node as a member, or in which 0.3.0 recorded its removal, can give
that node's id again. No `database_id` is recorded for a member that 0.3.0 removed.

**Test.** `DeploymentTest.nodeThatTakesARemovedNodesNameGetsANewId` and `PostgresqlIdentityTest.memberThatTakesARemovedMembersNameUsesANewDatabase`;
`MembershipExitCodeTest.nodeWithTheNameOfAnUnrecordedRemovalGetsANewId` and `DeploymentTest.oldDirectoryAdoptsTheClustersIdsAndSkipsLowerOnes`.
`DeploymentTest.oldDirectorySkipsTheHighestIdThatItNeverSaw` is expected to fail.

**Cost.** None.

**Attempts that failed.** None.
