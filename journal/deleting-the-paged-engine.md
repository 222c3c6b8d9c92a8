# Deleting the paged engine

**This work is only in the history, at commit 23c796f8,** because [the gate is missed](default-engine-gate.md). The entry describes that commit, including its fixes and tests.

**Problem.** Two engines doubled the tests and every seam, and the paged one leaked. Its data must still open, and no promise may lose its test unnoticed.

## Decisions

| Question | Options | Choice, and why |
| --- | --- | --- |
| What marks an unconverted cluster | A hidden `engine` key; a listing of the providers at each start; the files' `format_version` | The version: 4 in `gateway.json`, and a `pad_format` in `deployment.json` and `identity.json`. A listing would make a start depend on providers. |
| Bundles that this release writes before the conversion | The new format; that of 0.4.0 | That of 0.4.0, so that an aborted conversion can return to it. |
| Settings that no longer apply | Refuse them; drop them; keep and name them | Keep and name them. Dropping would change what the earlier release runs with after an abort. |
| The nodes' repair requests | Close the connection, as for an unknown type; reject them | Reject them. After an abort, the earlier gateways keep serving on the new nodes, without repair. Nodes now accept only gateways. |
| The order of an upgrade | Nodes first, under load; gateways stopped first | Stopped first. Rolling restarts of nodes needed that repair. |
| Gateways of an earlier release beside converted ones | Keep the compatible frames; raise both versions | Raise them. A paged gateway would store a checkpoint that it cannot read, and halt. |
| `recover` with unconverted bundles | Refuse; convert | Convert from the backup. If the providers show a committed conversion, it updates the bundles and recovers as usual. |
| Paged data for tests | A writer in test code; archives | Archives. A writer would have to repeat the backup and the Raft log, and would test itself. |
| The paged directory's encoder | Delete it; keep it | Keep it. Its round trips are the only tests of commands that no archive holds. |

`paged-postgresql.tar.xz` comes from the paged engine of commit 73fb05a6, which was frozen at release 0.4.0. A test of that commit stored the records of
`InterruptedConversionTest`, copied the gateways' disks, replaced one record and deleted another. The archive has the database's extents as puts, so it fits any PostgreSQL version.

## Size

| | Product lines | Test lines |
| --- | --- | --- |
| Release 0.4.0 | 106,200 | |
| Both engines | 158,800 | 70,800 |
| After the deletion | 122,000 | 56,800 |
| At 23c796f8, with index keys and FHIR search | 128,700 | |

The aim of 106,000 is missed. The new engine, its storage and its directory have 29,500 lines, and the converter 7,900. Zones, workers, identity providers and FHIR import were added meanwhile.
A search of the bytecode for unreachable methods found only about 300 lines more to delete.

## Wrong guesses

- **That a counter of the paged directory was only a statistic.** Its method also maintained the count that decides whether a log extent is released, so a replay would have diverged. `DirectoryTest` failed.
- **That a number survives a JSON tree.** `relocation_floor` became `1E+3`, which earlier releases refuse as an integer.
- **That the gateway's tests were neutral.** They ran with the paged engine's single queue. Two that fill the memory budget must now do so as the requesting credential.
- **That the new engine had the old one's tail.** Two limits of `TailLatencyTest` failed when it was ported. Packet loss has since been fixed; silent nodes are a known issue.

## Whole runs

**No whole run was clean.** All ran on 32 cores beside other work, at a load average of 90 to 210. Every fault scenario passed in the first two.

| Run | Commit | Minutes | CPU seconds | Passed | Failed | Skipped |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | cf548d36 | 48 | 30,800 | 2,879 | 13 | 37 |
| 2 | bd3151ba, and a fixture of 0.5.0 | 51 | 33,600 | 3,112 | 5 | 40 |
| 3 | 23c796f8, and that fixture | Stopped before the clusters' tests | | | 1 | |

| Failed | Cause | Change |
| --- | --- | --- |
| Run 1: `SharesTest`, 2 | Stores got `disk_full` at nodes of 192 MiB that were not low on space. [Dead bytes were neither used nor spare](acceptance-on-oblivious-engine.md#a-full-provider), and an idle node keeps as many as it has live ones. That is calculated: the shard's estimate needs 138 MiB, so about 30 MiB of dead bytes suffice. | A node counts as spare the dead bytes of the segments that it would compact. Without that, a node of 25 MiB in `SpaceReclamationTest` reports 16 MiB in all. |
| Run 1: `RevocationTest`, `MissedRevocationTest`, 3 | Their own Raft frame had the earlier version, so every gateway seemed to refuse them. Only the controls and an expected failure showed that. | The frame has the present version. A provider node must now refuse its peer also before the revocation. |
| Run 1: `TopologyTest`, 8 | It edited the example's line for `dummy_ratio`, whose default had changed. | It edits another line. |
| Run 2: `EngineSettingsTest`, 2 | It expected the default round delay of a local cluster, which had got a shorter one. | It builds its topology without that setting. |
| Run 2: `PackageTest`, 2 | Its list of a gateway's modules lacked the new `fhir`. | The list has it. |
| Run 2: `RepairTest.lateNodesCatchUp` | [An extent kept five of its six pieces](#an-extent-that-no-repair-selected). | **None; it is open.** |
| Run 3: `BoundedWorkTest` | [Too few samples](#limits-on-total-work) | **Not in that commit** |

The first test of the spare bytes filled a node with puts of 2 KB, and reached only 83% of what the node had reported. Half of each block was padding, which no count foresees. It now uses puts that fill their blocks.

`tools/acceptance/check-upgrade` passed once in each mode from 0.4.0, and `vadelma demo` once from a fresh clone and once from the tarball, all shortly before run 2.

**The aim of 15 minutes is missed.** Run 1's CPU time fills 32 cores for 16 minutes, but its clusters reserve all cores for 41. Fewer cores for each [failed on a slow host](test-schedule.md#a-host-that-is-23-times-slower).
With the longest job first, a fault scenario also kept eight cores idle for over six minutes. Starting the jobs with the most cores first is calculated to save 3.4 minutes.

### An extent that no repair selected

For two minutes after two nodes had returned, one extent had 64 items at five nodes and none at the sixth, and the backlog was 0. That is the size of a log extent's pads. One of the two shards started no repair in that time.

The likely cause is from reading, and was not reproduced. Listings expect only the log extents that have a batch. So nothing notices a spare extent whose pads were written while a node was down, until its first batch.
It holds no record before that. Usually another extent lacks a piece too, and its repair closes the spares.

An untried fix is that `ShardStorage.recordWrite` passes pads with an incomplete column to `Inventory`, whose listings then expect them. The existing repair and its backoff would do the rest.

## The fixture of 0.5.0

It is not committed. `StoredDataFixtureWriter` writes it, and `StoredDataTest` read one such archive in run 2, also from its backup alone.

A shard's smallest closing arrays have about 25,000 slots of random bytes, and jobs replace them all the time while it has requests.

| Recipe, all with seeded pads | Archive |
| --- | --- |
| That of 0.4.0: a split, an activated key, and stripes at the closing provider | Over 390 MB; `xz` was stopped |
| One shard and a pending key, with three copies at the closing provider and a dictionary that covers them | 81 MB |
| **That, with the slow commands before the first request** | 44 and 47 MB |

So that archive lacks a split, two key generations in arrays, and full pads. Omitting dummy slots was rejected: the shard would read them as damage.

## Limits on total work

`BoundedWorkTest` compares shards of 25,000 and 200,000 records. The total of a phase may grow 2.8-fold, and its longest task 5-fold.

| Phase | Total steps, in millions | Longest task |
| --- | --- | --- |
| 20,000 operations | 54 and 70 | 89,000 and 198,000 |
| Four idle seconds | 0.18 and 0.28 | 5,000 and 9,000 |
| A repair | 15 and 20 | 41,000 and 46,000 |
| A takeover, and then those operations | 78 and 124 | 5.8 and 7.2 million |

The total alone missed its control, a scan of the records in short tasks. A limit on each method's total finds it, but also fails on a full backup and on the planning of a repair's jobs, which cover the shard by design.
So that limit applies only to the idle shard.

The test failed by chance in run 3. It takes a stack every 997 steps, and the counts vary slightly between runs, which shifts all samples. Five samples then stood for a method of the small shard:
`Permutations.getPermutation` had 3,988 and 25,922 steps. With a stack every 61 steps on average, at random intervals, it has 7,869 and 21,655. That passed once with unchanged limits, in 200 CPU seconds instead of 105.
**Repeat that change** in `WorkMeter.SAMPLING_PERIOD` and `StepCounter`, since 23c796f8 lacks it.

## Deleted tests

Tests in bold were ported for this change. The others were matched by reading names and cases, and were not run against the old tests' defects.
[The 28 rules](lessons-on-the-oblivious-engine.md) and [the simulation's scripted tests](simulation-tests-of-both-engines.md) have tables of their own. "Seeds" are those of `SimulationTest`.

| Promise | Deleted | Checked now by |
| --- | --- | --- |
| An absence version holds only until the record is written | `AbsenceVersionTest` | **`AbsenceVersionTest`** |
| A write applies at most once, and not after its deadline | `WriteDeadlineTest`, `DelayedWriteTest`, `StoreQueueTest` | The engine's `DelayedWriteTest`, `WriteCommandsTest`, `SplitSimulationTest` |
| A proposed write is never refused | `InvariantsTest`, `ProviderFaultTest` | `FaultTest`, `BackupTest`, seeds |
| Bodies and media types are exact | `RecordSplitterTest`, `MediaTypePersistenceTest` | `RecordApiTest`, **`MediaTypePersistenceTest`** |
| Large records outlast slow providers, and delay no small ones | `LargeTransferTimeoutTest`, `SlowLargeTransferTest`, `LargeRecordTest` | **`SlowLargeTransferTest`**, `IsolationTest` |
| Slow, lossy and silent nodes stay out of the tail | `TailLatencyTest`, `SlowNodeTest`, `StripeReadTest`, `ReplicaSelectorTest`, `PageReaderTest` | `TailLatencyTest` and `FaultUnderLoadTest`, which have expected failures; `PausedNodesTest`, `SlotReadTest` |
| Goodput holds under overload | `OverloadedLinkTest` | `IsolationTest.goodputHoldsAtThreeTimesTheSaturatedLoad` |
| No task of the shard thread grows with the shard | `BoundedWorkTest`, `LeaderContextTest` | **`BoundedWorkTest`**, which allows a square root |
| A log entry fits the Raft log | `LogEntrySizeTest` | `RecordApiTest.burstOfStoresWithTheLongestConditionsFitsTheRaftLog`, `LongConditionsTest` |
| The cache keeps to its memory, and holds nothing outdated | `SegmentedLruCacheTest`, `ShardReplicaTest`, `WriteAheadLogBoundsTest` | **`CacheMemoryTest`**, `LeaderChurnTest`, `WarmSuccessorTest` |
| A store is durable at a quorum of every provider | `PadQuorumTest`, `WriteAheadLogFaultTest`, `StorageNodesTest`, `SingleCopyExtentTest` | `ArrayWriteTest`, `FaultTest`, `ProbeTest`, `RepairTest.addedMachinesTurnCopiesIntoStripes` |
| Two lost nodes or machines lose nothing | `StripeTest`, `ReplicaSetTest`, `MachineRedundancyTest`, `ReplicaPlacementTest` | The engine's `MachineRedundancyTest`, `RoundTripTest`, `FaultTest`, `PlacementTest` |
| Repair restores authentic redundancy, and drains end | `RepairProgressTest`, `RepairWithoutDigestsTest`, `RepairDecodingTest`, `StripeRepairTest`, `OperatorChangeTest`, the repairs of `StorageServiceTest`, two cases of the acceptance `RepairTest` | Both `RepairTest`s, `FaultyNodeTest`, `LogRepairTest`, `PlacementTest` |
| Lost data is refused, never absent or wrong | `UnreachableExtentTest`, `QuarantineMessageTest` | `DamagedSlotTest`, `ProviderLossTest`, `StatusTest` |
| A bad share is charged to its node | `BadShareCountTest` | `SlotReadTest.badShareIsChargedToItsNode`, `SharesTest` |
| A lying node stops nothing | `LyingNodeTest`, `InventoryTest` | The simulation's `LyingNodeTest`, the storage's `InventoryTest` |
| Writes stop, and disk use is bounded, whatever a provider does | `RejectedWritesTest`, `PadReplenishmentTest`, `IdleShardTest`, `SweepConvergenceTest`, `PageRewritesTest` | `ProbeTest`, `JobFaultTest`, `SpaceReturnTest`, `ShrinkingStoreTest`, seeds |
| Full disks refuse only growth | `DiskSpaceTest` | `DiskSpaceTest`, `FullProviderTest` |
| Erasure and key rotation end in time | `ErasureTest`, `ErasureDeadlineTest`, `SweepDuringRefillTest`, `IdleRotationTest`, `KeyRetirementTest` | `ArrayErasureTest`, `RefreshTest`, `LeaderChurnTest`, `FaultyNodeTest` |
| A recovery keeps every delete, and all but a second of stores | `BackupTest`, `BackupTimeTest`, `BackupEvidenceTest`, `BackupTailReleaseTest`, `BackupExtentTest`, `BackupPadPoolTest` | `BackupTest`, `RecoveryTest`, `BackupLogTest`, **`BackupOutageTest`** |
| The backup is bounded, and full backups end | `BackupGrowthTest`, `FullBackupTest`, `FullBackupPacerTest` | `BackupTest`, `BackupLogTest`, **`BackupOutageTest`** |
| An old directory serves and deletes nothing | `RollbackDetectorTest`, `BackupEndCheckerTest`, `UndetectedRollbackTest` | `RecoveryTest`, `InventoryTest`; for a conversion, `InterruptedConversionTest` |
| A new leader loses nothing, and serves soon | `FailoverTest`, `ColdRefillTest`, `WarmSuccessorTest`, `PoolRefillTest`, `PoolCopyTest`, `PoolUpdateTest`, `LeaderWarmUpTest` | `WarmSuccessorTest`, `TakeoverTest`, `FaultTest`, `LeaderWarmUpTest` |
| A leader that cannot reach a provider hands over | `ProviderMonitorTest`, `ProviderAccessTest`, cases of `FaultyLeaderTest`, `HealthMonitorTest`, `HoldDownsTest` and `SuccessorTest` | `ProviderProberTest`, `SlowGatewayTest`, `GatewayComparisonTest`, **`SlowGatewayScenariosTest`** |
| A split loses nothing, and keeps serving | `SplitAvailabilityTest`, `SplitSimulationTest`, `ResultHandoverTest`, `SplitCodecTest` | `SplitTest`, `SplitDamageTest`, `SplitSimulationTest`, `SplitCodecTest` |
| A split shows no record | `SplitLeakageTest`, `SplitWriteLeakageTest` | `SplitVolumeTest` |
| Providers cannot link accesses | The tests of the package `leakage`, `LogBatchLeakageTest`, `PoolDelayLeakageTest`, `RoundPlannerTest`, `DeferredSharesTest`, `SortedLabelsTest` | `ObliviousnessSuiteTest`, `LogAndFileChecksTest`, `ExistingLogsTest`, `VolumeTest`, **`PostgresqlLeakageTest`** |
| Nor can they by causing faults | `InducedLeakageTest`, `ReadRetryLeakageTest`, `WriteRetryLeakageTest` | `ObliviousnessSuiteTest`, `DamageLeakageTest` |
| A restored memory image repeats no keystream | `MemoryImageTest` | The engine's `MemoryImageTest` |
| Code that talks to providers names no record, and the reverse | Cases of `LayeringTest` | **`LayeringTest`**, on the new packages |
| Invariants hold under overlapping faults, and a seed repeats its run | `SimulationTest`, `ReplayTest`, the paged mutations | Seeds, `ControlsTest`, **`ReplayTest`** |
| Costs stay near the model | `PageCostTest`, `BusyRoundTest`, `DirectoryCostTest`, `RoundDelayTest` | `EngineCostTest`, `CostTest`, `CheckpointTest`, `RoundSizerTest` |
| Released data opens | `ConvertedFixtureTest` | **`StoredDataTest`**, for all six archives, from the logs and from the backup alone |
| Gateways of two releases agree | `MixedReleaseSplitTest`, `SplitCommandTest`, cases of six gateway tests | They no longer connect: `IncompatibleGatewayTest`, `EngineSettingsTest`, **`SplitRefusalTest`** |
| None: structures that are gone | `ShufflePoolTest`, `PoolCreditTest`, `PoolDelaysTest`, `ReadyEntriesTest`, `TimingWheelTest`, `PadQueueTest` | |

### Not replaced

- That a converted FHIR resource is found by a search needed paged gateways to store it. `ConvertedKeysTest` checks the keys, and `check-upgrade` the search.
- The reader of paged backups is tested on the archives, with silent and forging nodes. It is also tested with one share missing at one provider. Its rules for torn batches, for gaps at all providers and for second histories were tested only in the paged engine's copy of it. `FallbackPadSearchTest` went with that copy.
- No archive has 8+2 stripes.
- `BoundedWorkTest` allows a square root, where the paged engine's allowed a constant; see [below](#limits-on-total-work).
- `LayeringTest` no longer keeps the keyring from code that knows records, since that code now encrypts them.
- No test limits the part of the log that one provider closes, or shows that a refill over a congested link delays no other request.
- `tools/bench/large-shard` needed small pages, and went with the simulation's `large-shard`, `page-cost` and `directory-cost`.
- The exact timeouts of large transfers are not pinned.
- [Disks that another program has filled](bugs/N-foreign-full-disk.md) have no test.
- That an earlier release refuses a converted cluster is checked by `tools/acceptance/check-upgrade`, which CI does not run.
  Both of its modes passed once from 0.4.0.
