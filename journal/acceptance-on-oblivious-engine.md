# The acceptance tests on the oblivious engine

The oblivious engine may become the default only when the acceptance tests pass on it with their limits, timing and seeds unchanged.

## Selecting the engine

```sh
VADELMA_DEFAULT_ENGINE=oblivious ./vadelma test --module acceptance RecoveryTest
```

`ShardSettings` reads the variable for `DEFAULT` and for the constructors without an engine. That is the line that a change of the default
edits, so a run shows what that change would do. A cluster stores its engine at creation, and ignores the variable afterwards.
The variable goes with the `engine` setting.

| Option | Why not |
| --- | --- |
| A system property that `TestCluster` reads | It misses the tests that run `init`, `cluster start` or `demo` as commands, the fault scenarios, and scripts outside the project. |
| Reading the variable in `Deployment.create` | Tests that pass a whole `ShardSettings` set every key, and so would select the paged engine again. |

## Conditions

Two clusters and a build shared six cores of a host that was over twice as slow as usual. A gateway took up to two minutes to start, and a class
up to nine times its usual wall time in CPU-seconds. So the runs show function and not speed, and there was time for only a part of the classes.
Most ran before the splits, the workers and the comparison of gateways were merged, so **the gate needs one more run of the whole module**.

## Results

| Class | Result on the oblivious engine |
| --- | --- |
| `RecoveryTest` | Passes unchanged. The oldest lost store was 89 ms old. |
| `PostgresqlLifecycleTest` | Passes unchanged, with [the refresh of idle shards](engine-postgresql.md). The server holds pads and closes log batches, but closes no array. |
| `PostgresqlProviderTest` | 16 of 17 pass unchanged, a failover included. `rowsAreSweptAndShowNoSizeContentOrCommonLabel` expected one length of rows; its adapted form has not run. |
| `MonitoringTest`, `AvailabilityTest`, `BatchFetchTest`, `ExamplesTest`, `FhirClientTest`, `Http2HeaderTest`, `RestoreReplanningTest` | Pass unchanged |
| `OperationsTest` | 3 of 4 pass. **`rollingRestartGivesClientsNoError` fails**; see below. |
| `SharesTest` | 3 pass with a larger capacity, and one is replaced. **`rolledBackProviderCausesRefusalsAndNeverOldData` fails**; see below. |
| `FullProviderTest` | Passes with a larger capacity |
| `KeyRotationTest` | Adapted. It passed the rotation and the retirement, and then found [a retired key in a heap](bugs/N-former-leader-keeps-slot-key.md), and passes since that fix. |
| `ErasureTest`, `LyingNodeTest`, `ShrinkingStoreTest` | Replaced; `ArrayErasureTest` passes |
| `ObliviousRecordsTest`, `ObliviousRefreshTest` | Select the engine themselves, and run in CI |
| `ForgedBackupTest`, `LayeringTest`, `MarkdownLinksTest`, `MembershipExitCodeTest`, `PostgresqlIdentityTest`, `PostgresqlStandbyTest`, `SplitCommandTest` | Start no shard |
| `RepairTest` | Not run. By reading, `twoEmptyNodesRebuildTheirPiecesFromTheOtherFour` and `scrubFindsBitRotAndRepairRestoresTheShare` expect a repair under the same labels, which is the paged engine's. |
| `AccessAndAuditTest`, `AuditRetentionTest`, `BenchTest`, `BulkCommandsTest`, `CommandOutputTest`, `CredentialIssueTest`, `LongConditionsTest`, `DescriptorLimitTest`, `DrainTest`, `GeneratedClientTest`, `ImportRoundTripTest`, `LimitsTest`, `LostGatewayDiskTest`, `MediaTypeTest`, `MembershipTest`, `MissedRevocationTest`, `NpmFhirClientTest`, `OpenApiTest`, `PackageTest`, `PostgresqlFailoverTest`, `ProviderNodeTest`, `RecoveryCopyTest`, `RestartRuleTest`, `RevocationTest`, `ZoneTest` | Not run |
| `ShardSplitTest`, `ClusterGrowthTest`, `StoredDataTest` | Not run here; they belong to the splits and to the conversion |

`vadelma demo` was not ready within its 180 s as the third cluster on those cores. Beside only a build, it passes.

**The rolling restart** exceeded the five minutes of a command. Each provider node took 75 s, because `safe-to-stop` waits for complete redundancy, and
a shard in use repairs a node that replies only after `node_replacement_seconds`. That delay keeps late columns from causing repairs, but a node that
has been unreachable needs none. Repair now starts after 5 s, which `StatusTest` checks in virtual time.

**The rolled-back provider** caused no wrong answer, but no `page_unreadable` either, which the test demands as its control. The likely cause is that its
1.4 MB of records fit the engine's least cache of 4 MiB. The test needs more records, or a restart of the gateways. The engine's `ProviderLossTest` checks the promise in virtual time.

## Tests of the paged engine's mechanisms

`@PagedEngineOnly` skips a test when the variable is set, and `@ObliviousEngineOnly` unless it is. `TestCluster.IS_OBLIVIOUS` selects a value.

| Test | Promise | On the oblivious engine |
| --- | --- | --- |
| `ErasureTest` | Shares and pad seeds leave every file by the deadline, and `erased_before` follows. | `ArrayErasureTest`, with the same deadline. It searches for every item of the shard, the records' salts and the seeds, and also checks that an idle shard then writes nothing. |
| `SharesTest.fourSharesFromTheDisksOpenAndAnyThreeDoNot` | Four shares give the record, and three do not. | `BlockWorkload.verifyAllBlocks` of the jobs' tests, on providers in memory |
| `LyingNodeTest` | Invented extents stop neither a leader nor a recovery. | The engine's `RecoveryTest.inventedExtentsChangeNeitherARecoveryNorALeadersCheck`, in virtual time |
| `ShrinkingStoreTest` | After deletes, space returns and writes stop. | `SpaceReturnTest`: 256,024 slots fall to 81,088. **It is weaker:** an idle shard frees the space only with the refresh for the erasure, and the paged engine within two minutes. |
| The capacities of `FullProviderTest` (32 MiB) and `SharesTest` (64 MiB) | A full provider loses nothing, and overwrites use bounded space. | 320 and 256 MiB, since an empty shard reserves about 105 MiB at each provider |
| `KeyRotationTest`'s search for a label key | No retired key stays in a heap. | It searches for a slot key. |
| `PostgresqlProviderTest`'s single length of rows | Rows show no record's size. | Every length is one of the rounded sizes of items, log batches and the backup. |

## Gaps in the reports, found by reading

| Gap | Now |
| --- | --- |
| A shard whose jobs could not finish refused every miss, and `status` showed it as serving. | After 3 s without a completed round, `status` says unavailable, and `/readyz` and a metric name it. Setting the leader's refusal cause instead would have reported the hits and deletes as refused too. |
| A node was in service as soon as it replied, before its listing. | It must be verified, as on the paged engine. |
| The erasure alert used the oldest extent's age, which grows without end on an idle shard. | The age is limited to the time since the shard last held no dead data. |
| The space check of drains and splits assumed equal bytes at all providers. With seeded pads, the closing provider holds many times more. | It uses the leaders' own estimate for each provider. |
| `status`, `safe-to-stop` and the space check assumed 8+2 stripes from 11 machines. | They use 4+2. |

## On eight cores

Eighteen classes ran once on 00221005, unchanged, each on eight cores.

| Classes | Result |
| --- | --- |
| `OperationsTest` with its rolling restart, `MembershipTest`, `ShardSplitTest`, `BulkCommandsTest`, `AccessAndAuditTest`, `RestartRuleTest`, `RecoveryCopyTest`, `RevocationTest`, `LostGatewayDiskTest`, `ZoneTest`, `PostgresqlFailoverTest`, `LimitsTest`, `MediaTypeTest`, `OpenApiTest`, `BenchTest`, `DescriptorLimitTest` | Pass |
| `ClusterGrowthTest` | **Fails** in its last step, after the records and the shards were checked: `verify leakage --provider-logs` exists only for the paged engine. |
| `DrainTest` | **`leadershipLeavesAndReturnsWithoutAFailedRequest` fails:** a store got 503 `provider_unavailable`. It is not traced. On separate machines, [a transfer to a gateway that had just started](time-table-one-shard.md#faults) failed requests too. |
