# The paged simulation's promises, on the oblivious engine

**Problem.** The scripted tests of `tools/simulation` will be deleted with the paged engine. Each promise needs a test of the oblivious engine first.

**Method.** The tests were matched by their names, and those without an evident counterpart were read. Tests in bold are ports with the paged limits.
One allows more time: a provider that rejects puts stops the others' writes only once the jobs' lag and the backup's pads are used up, instead of after 2 s. It bounds the items until then.

| Promise | Paged test | Test now |
| --- | --- | --- |
| The seeds keep every invariant, and repeat in any process. | `SimulationTest`, `ReplayTest` | `SimulationTest`, **`ReplayTest`** |
| Splits keep every invariant and stay available. | `SplitSimulationTest`, `SplitAvailabilityTest` | `SplitSimulationTest`, `SplitTest`, `SplitDamageTest` |
| A full provider refuses only growth, and deletes make room. | `DiskSpaceTest` | `DiskSpaceTest` (**4 more**), `RepairTest`. Deletes on disks that another program has filled passed or failed with the free files that were left, so that test was not kept. |
| Space returns, and an idle shard stops writing. | `SweepConvergenceTest`, `IdleShardTest` | `SpaceReturnTest`, `FaultTest.idleShardStopsWriting`, `WRITES_STOP` |
| Erasure and key rotation meet their deadlines, also under changing leaders. | `ErasureDeadlineTest`, `SweepDuringRefillTest`, `WriteAheadLogBoundsTest` | `RefreshTest`, `LeaderChurnTest`, `OLD_SHARES_ARE_ERASED` |
| The window, the log and memory are bounded, and 16 MiB pass the least cache. | `WriteAheadLogBoundsTest`, `ColdRefillTest` | `LeaderChurnTest`, `RecordApiTest` |
| A lying node changes no answer, and causes bounded work. | `LyingNodeTest` | `LyingNodeTest`, `FaultyNodeTest`, `InventoryTest` |
| A provider that rejects or loses writes does not fill the others. | `RejectedWritesTest`, `PadReplenishmentTest` | **`FaultUnderLoadTest`**, **`DiskSpaceTest`**, `ProbeTest`, `RepairTest`, `FaultyNodeTest`, the seeds' lasting faults |
| No store uses pads without a quorum. | `PadQuorumTest`, `WriteAheadLogFaultTest` | `ArrayWriteTest`, `FaultTest`, `ProviderLossTest` |
| A silent provider leaves no outcome unknown. | `ProviderFaultTest` | **`FaultUnderLoadTest`**, `BackupTest` |
| Late nodes stay out of the latency's tail. | `TailLatencyTest`, `SlowNodeTest`, `ProviderFaultTest` | `TailLatencyTest`, **`FaultUnderLoadTest`**, of which [three fail](bugs/N-late-nodes-delay-requests.md) |
| A large record outlasts a pause, and starves nobody. | `SlowLargeTransferTest`, `LargeRecordTest` | **`FaultUnderLoadTest`**, `IsolationTest` |
| Goodput holds under overload. | `OverloadedLinkTest` | `IsolationTest`, which limits the jobs' rate and not a link |
| Only acknowledged shares count against a node. | `BadShareCountTest` | **`FaultUnderLoadTest`**, `SlotReadTest` |
| Commands share the rounds' Raft entries, which fit the log. | `BusyRoundTest`, `LogEntrySizeTest` | **`LogEntryTest`**, `RecordApiTest` |
| Redundancy counts machines and operators. | `MachineRedundancyTest`, `OperatorChangeTest` | **`MachineRedundancyTest`**, which found that colocated pieces were not repaired; `PlacementTest` |
| Repairs and drains end. | `RepairProgressTest`, `ReplicaSetTest`, `StripeTest` | `RepairTest`, `FaultyNodeTest`, `RoundTripTest`, **`MachineRedundancyTest`**, of which [one fails](bugs/N-replacement-timer.md) |
| Unreadable data affects only its records. | `UnreachableExtentTest` | `DamagedSlotTest`, `ProviderLossTest`. Silent nodes beyond the parity stall all misses, by rule 5. |
| A successor reads only what its copy lacks. | `WarmSuccessorTest` | `WarmSuccessorTest` |
| A delayed keyed write takes effect once. | `DelayedWriteTest` | **`DelayedWriteTest`** of the simulation, and that of the engine |
| A restored memory image repeats no keystream. | `MemoryImageTest` | `MemoryImageTest` |
| Work does not grow with the records. | `BoundedWorkTest` | **`BoundedWorkTest`**. Measured once: 10,200 loop iterations per operation at 12,000 records, and 9,200 at 48,000. |
| Retries, log batches, faults and splits leak nothing. | `ReadRetryLeakageTest`, `WriteRetryLeakageTest`, `LogBatchLeakageTest`, `InducedLeakageTest`, `PoolDelayLeakageTest`, `SplitLeakageTest`, `SplitWriteLeakageTest` | The leakage suite, `VolumeTest`, `DamageLeakageTest`, `SplitVolumeTest`, `BackupTest` |
| Costs are counted, and checkpoints restore. | `PageCostTest`, `DirectoryCostTest` | `EngineCostTest`, `CheckpointTest` |
| A refill over a congested link delays no other request. | `FailoverTest`, `ColdRefillTest` | None: the memory providers have no bandwidth limit. |
| No provider closes over half of the log. | `WriteAheadLogFaultTest` | None. Log batches are now volumes that all providers may see. One that delayed its pads by 1 s closed 54% in 10 s. |
| Nodes copy only authentic shares from each other. | `RepairWithoutDigestsTest` | None: nodes no longer copy. |

## Invariants of the paged seeds

| Invariant | On the oblivious engine |
| --- | --- |
| `LIVE_ENTRIES_ARE_STORED`, `LOG_IS_KEPT_UNTIL_FLUSHED` | `NO_DELETE_WHILE_REFERENCED`, the read-backs, and the directory's `ReferenceShard` |
| `PADS_SURVIVE_A_LOSS`, `REPLACEMENT_KEEPS_COPIES` | `SHARES_DURABLE_BEFORE_PROPOSAL`, `FaultTest`, `JobFaultTest` |
| `PROPOSED_STORE_IS_DECIDED` | The leader halts if the directory rejects a batch. |
| `ONE_ITEM_SIZE`, `NO_IDENTIFIER_AT_TWO_PROVIDERS`, `SHARES_ARE_DISTINCT` | Not in the seeds: `ArrayWriteTest`, `BackupTest` and the leakage suite |
| `LABEL_READ_ONCE`, `LOG_IS_NOT_READ_ON_DEMAND` | `SLOT_SELECTED_ONCE`, `VolumeTest` |
| `REFILL_READS_THE_WHOLE_WINDOW`, `ADOPTED_COPY_IS_COMPLETE`, `COPY_HOLDS_ONLY_LIVE_ENTRIES` | Not in the seeds: `WarmSuccessorTest` |
| `LOG_IS_BOUNDED`, `SPACE_IS_BOUNDED` | `DISK_USE_IS_BOUNDED`, `LeaderChurnTest`, `SpaceReturnTest` |
| `REDUNDANCY_COUNTS_MACHINES` | Not in the seeds: `MachineRedundancyTest` |
| `DELAYS_ARE_NOT_SHORTENED`, `OLD_EXTENTS_ARE_CONVERTED`, `NO_PROVIDER_CLOSES_MOST_OF_THE_LOG` | Their mechanisms do not exist. |
