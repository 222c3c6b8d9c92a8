# The rules from earlier bugs, on the oblivious engine

**Problem.** The paged engine's bugs taught 28 rules. Most of their tests run that engine, and will be deleted with it.

**Method.** Each rule was mapped to tests that run the oblivious engine or no engine. Tests in bold are new. Each of them was run once against the
defect in the last column, compiled in place of the production class, and failed. The older tests were matched by reading their names and the bug files, and were not run against a defect again.

| Rule | Tests | Defect that the new test detects |
| --- | --- | --- |
| 1. A quorum follows from the required layout | `ArrayWriteTest.layoutWithTooFewNodesDoesNotLowerTheQuorum`, `PlacementTest.spareOnAUsedMachineDoesNotRestoreTheQuorum` | |
| 2. Only a listed incarnation counts | `ArrayWriteTest.restartedNodeCountsOnlyOnceItIsListed`, `FaultTest.storeDoesNotUseLogPadsThatRestartedNodesHaveLost`, **`ProviderLossTest.recordsThatAreStoredAfterTheLossAreSafe`**, **`ProviderLossTest.listingsMarkEveryLostPadArray…`** | Pads are bound in lost arrays; listings mark no array |
| 3. The barrier counts only nodes in use | `PlacementTest.drainedNodeCountsForTheBarrierOnlyWhileItHoldsAnExtent` | |
| 4. A proposed write is never refused | `FaultTest.proposedStoreThatDoesNotCommitHasAnUnknownOutcome`, `BackupTest.writesAreRefusedAndNotLeftUnknownWhileTheBackupCannotBeWritten` | |
| 5. Deadlines and keys | **`DelayedWriteTest`**; `RecordApiTest.onlyOneOfConcurrentConditionalStoresApplies` | No deadline check at the proposal; an entry advances the clock without a limit; an expired key is applied again |
| 6. Order by log position | `WriteCommandsTest.preconditionsAreDecidedInLogOrder`, `RecordApiTest.deleteOfAnAbsentRecordInvalidatesItsAbsenceVersion` | |
| 7. No fault permits a deletion | `DiskDamageTest`, `DamagedSlotTest.silenceIsNotDamage`, `InventoryTest.outdatedDirectoryIsRefusedAndDeletesNothing` | |
| 8. A delete needs two providers' proof | `BackupTest.deleteIsAnsweredOnlyOnceTwoProvidersHoldAMarker`, `RecoveryTest.rollbackOfOneProviderNeverUndoesADeleteUnnoticed` | |
| 9. So does a release | `BackupTest.newLeaderKeepsAnOrphanWhoseReleaseIsNotBackedUp`, `InventoryTest.orphanIsDeletedOnlyAfterABarrierThatFollowsItsListing`, `InventoryTest.referenceIsCheckedAgainWhenTheRequestIsSent` | |
| 10. Identities | `DatabaseRegistryTest`, `BundleFaultTest`, `DeploymentTest`, `RecoveryTest.outdatedOrForeignKeyringIsReported` | |
| 11. Erasure is confirmed | `ErasureTrackerTest`, `ErasureReportTest`, `RefreshTest`, `WarmSuccessorTest.followerDropsItsCopyAfterSilenceAndAtACheckpoint` | |
| 12. One unreadable slot | **`FaultyNodeTest.unreadableSlotDelaysOnlyItsOwnArrayInADrain…`**, **`ProviderLossTest`** | Abandoning does nothing; jobs correct nothing |
| 13. Key retirement | `BackupTest.keyIsNeededUntilTheBackupAndTheArraysThatItRestoresHaveANewerOne`, `KeyringReplicationTest`, **`FaultyNodeTest.deleteJustBeforeARotation…`** | The backup's key is not counted |
| 14. Repair | **`FaultyNodeTest.logBatchThatANodeLacks…`**, **`FaultyNodeTest.repairBesideAForgingNode…`**, `JobFaultTest.outputThatLostItsNodesWhileAnEarlierJobRanIsWrittenAgain` | Counts instead of digests; only the first set of columns is tried |
| 15. A node that replies and fails is replaced | `RepairTest.nodeThatKeepsLosingItsPiecesIsReplacedByASpare`, **`FaultyNodeTest.spareTakesOver…`** | Placement ignores rejected puts |
| 16. Disks | `DiskDamageTest`, `PageCacheTest` | |
| 17. Rollback | `RecoveryTest.restartedGroupWaitsWhileTheHoldersAtTwoProvidersAreSilent`, `FaultTest.outdatedDirectoryRefusesAndDeletesNothing` | |
| 18. Listings that show or invent a newer state | `RecoveryTest.oneNodeShowsThatTheDirectoryIsOutdated`, `InventoryTest.inventedExtentDemandsNoRecovery`, **`LyingNodeTest`**, **`FaultyNodeTest.falseSizesOfOneNodeRefuseNoStore`** | A node's negative spare bytes are believed; its used bytes are |
| 19. No reuse after a recovery or a memory image | `RecoveryTest.recoveryCountAndTermRiseWithEachRecoveredHistory`, `GroupSeederTest`, **`MemoryImageTest`** | The IV ignores the plaintext |
| 20. Raft's thresholds | `VoteThresholdTest`, `FiveReplicaTest` | |
| 21. Removal and drains of gateways | `MemberRemovalTest`, `DrainedGatewayQuorumTest` | |
| 22. Nothing unproven goes to another shard | The tests of splits | |
| 23. A leader that cannot serve hands over | `FaultyLeaderTest`, `HealthMonitorTest`, `StalledShardTest`, `NodeRuntimeTest` | |
| 24. Full disks | **`DiskSpaceTest`**, `RepairTest.fullProviderRefusesOnlyGrowthAndKeepsRoomForARefresh`, `SpaceCheckTest` | A drain's bytes are not counted; no limit on growth; deletes are refused on full nodes |
| 25. Retry budgets | `ProbeTest.providerThatStoresOnlyProbesSpendsABudgetAndWritesResumeWithinAMinute`, `JobFaultTest.shardWithoutRequestsStopsRetryingAndResumesWithThem`, `ArrayWriteTest.largePutSucceedsOnALinkOfOneMegabytePerSecond` | |
| 26. Background work ends under changing leaders | `BackupTest.abortedFullBackupsAreDeletedAlthoughLeadersKeepChanging`, **`LeaderChurnTest`** | The first two findings below |
| 27. Leakage | The leakage suite, `VolumeTest`, `DamageLeakageTest`, **`ProviderLossTest.everyFinishIsPaddedBeyondItsReferences`** | A log cell counts as one reference |
| 28. Reports | `StatusTest`, `SpaceCheckTest.unreachableNodeCountsByItsExtents`, **`FaultyNodeTest.statusReportsAFaultExactlyIfAStoreIsRefused`** | The status ignores low space |

A replica from a checkpoint is in `CheckpointTest`, a store of 16 MiB on a tiny shard in `RecordApiTest.largestRecordFitsTheSmallestShard`, and a refresh at 80% in
`RepairTest` and `DiskSpaceTest`. Failover is in `WarmSuccessorTest`, `FaultTest` and `LeaderChurnTest`, and `recover` in `RecoveryTest`, `LyingNodeTest` and the seeds.

## Findings

| Bug | Cause | Fix |
| --- | --- | --- |
| Leaders that lasted 1.25 s never deleted a backup, so disk use grew by three extents per node and leader, and the erasure deadline was missed. | A listing collected garbage only after its leader's first full backup, and the second listing comes 2 to 20 s after the first. | That backup's confirmation collects what the first listings had. |
| While jobs were stalled, overwrites of one record grew the log without end, at all four providers. | The log was limited by the age of the oldest dirty block, and is released only as the window advances. A block that is overwritten while dirty needs no step. | Stores wait once eight times that age is retained. Write-only steps start at four times. |
| One node that reported 2^63 used bytes, or negative spare bytes, had all stores that add data refused. | The provider's sums took each report as it came. | A native node counts with at most half of what the others hold, and no size is negative. |

## Open

- Rule 12 holds only with an operator: an array with a missing slot delays an erasure or a drain until the slot is abandoned. To release it when no record needs it would show that.
- The directory's clock misses up to a second of each idle leader. Leaders that all last under a second therefore delay an erasure.
- Deletes are [refused on disks that another program has filled](bugs/N-foreign-full-disk.md). No test shows it reliably.
- The seeds restore no memory image and set no capacity. Only the scripted tests do.
