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

## Results

The whole module ran once on 871ed35c, three classes at a time on eight cores each, which other clusters shared. It passed 300 tests, failed 18 and skipped 11.
The last column is one run of the class after the change. Two later whole runs are in [the entry on the deletion](deleting-the-paged-engine.md#whole-runs).

| Failed | Cause | Change | Now |
| --- | --- | --- | --- |
| `StoredDataTest`, 12 | The fixtures hold paged data, and the test gave them the default engine. | The fixtures name their engine. `ConvertedFixtureTest` opens them on the oblivious one. | Not run again with the variable |
| `RepairTest.rolledBackNodeCatchesUpAndDropsDeletedExtents` | [A missed marker](#a-missed-marker) | In the product | Passes unchanged |
| `RepairTest`, 2 more | They expect a repair under the same labels. | [Replaced](#tests-of-the-paged-engines-mechanisms) | Pass |
| `ClusterGrowthTest` | `verify leakage --provider-logs` was missing. | [In the product](#existing-request-logs) | Passes unchanged |
| `SharesTest.rolledBackProviderCausesRefusalsAndNeverOldData` | Its 1.4 MB of records fit the least cache of 4 MiB, so no fetch failed, which is its control. | 2,800 records instead of 700: 1.3 times the cache on either engine | Passes |
| `DrainTest.leadershipLeavesAndReturnsWithoutAFailedRequest` | A request got 503 `overloaded`, and in an earlier run `provider_unavailable`. | [In the product](takeover.md) | Not run again here |

Earlier runs of single classes had found three more defects:

| Test | Defect |
| --- | --- |
| `OperationsTest`'s rolling restart exceeded five minutes | A shard in use repaired a node that replies only after `node_replacement_seconds`, so each took 75 s. Repair now starts after 5 s. |
| `KeyRotationTest` | [A retired key stayed in a heap](bugs/N-former-leader-keeps-slot-key.md). |
| `PostgresqlLifecycleTest` | Erasure needs [a refresh of idle shards](engine-postgresql.md). In that test the server holds pads and closes log batches, but closes no array. |

Six cores on a slow host had shown function only: a gateway took two minutes to start, and `vadelma demo` missed its 180 s.

## Tests of the paged engine's mechanisms

`@PagedEngineOnly` skips a test when the variable is set, and `@ObliviousEngineOnly` unless it is. `TestCluster.IS_OBLIVIOUS` selects a value. Every replacement runs on real processes.

| Test | Promise | On the oblivious engine |
| --- | --- | --- |
| `ErasureTest` | Shares and pad seeds leave every file by the deadline, and `erased_before` follows. | `ArrayErasureTest`, with the same deadline. It searches for every item of the shard, the records' salts and the seeds, and also checks that an idle shard then writes nothing. |
| `SharesTest.fourSharesFromTheDisksOpenAndAnyThreeDoNot` | Four shares give the record, and three do not. | `fourSharesOfTheLogOrOfArraysOpenAndAnyThreeDoNot` reads both forms from the nodes' files, with the keys and the backup's directory. |
| `RepairTest.twoEmptyNodesRebuildTheirPiecesFromTheOtherFour` | Two lost nodes of a stripe are repaired with the right bytes. | `stripesOfTwoEmptyNodesAreRewrittenAndSurviveTheLossOfTwoOthers` then empties two more nodes, and reads with cold gateways. |
| `RepairTest.scrubFindsBitRotAndRepairRestoresTheShare` | Corruption that no client reads is found and repaired. | `scrubFindsBitRotAndRepairRewritesEachCorruptExtent` |
| `LyingNodeTest`'s labels | Invented extents stop neither a leader nor a recovery, and are reported. | The same test with this engine's labels. It needed the warning, which the engine lacked. |
| `ShrinkingStoreTest`'s bound of 12,970 pages | Within two minutes of the deletes, space returns and writes stop. | The same test, with 220,000 slots at all providers. That bound was calculated before the first run; see [below](#space-after-deletes). |
| `SharesTest`'s capacity of 64 MiB | Nodes receive over twice their capacity, and use under half. | 192 MiB. A node received 499 MiB and used 79, and the test now asserts both. |
| `FullProviderTest`'s capacity of 32 MiB | A full provider loses nothing, serves fetches, and accepts stores after deletes. | 320 MiB, since an empty shard reserves about 105 MiB. [A last phase](#a-full-provider) leaves a provider only its reserve. |
| `KeyRotationTest`'s search for a label key | No retired key stays in a heap. | It searches for a slot key. |
| `PostgresqlProviderTest`'s single length of rows | Rows show no record's size. | Every length is a rounded size of items, log batches or the backup, and an array's item must be among them. |

## A missed marker

After a node's restart, one extent had 41, 42 and 42 items for two minutes, with no backlog. The backup did not count a missed marker as an incomplete copy, since a marker has no body.
But a delete is acknowledged on two providers' markers, so they need their copies. The failed run did not record the extent's kind. `BackupTest.markerThatANodeHasMissedGetsItsThirdCopy` shows the same state without the fix.
Exempting markers in the test was rejected. The cost is a full backup after a node has missed only markers.

## Space after deletes

Arrays shrink only at their next job, and an idle shard has none. So space returned with the refresh for the erasure, after 12 hours.
A refresh now starts when the pad arrays have over twice the slots that a scheduled job would give them. That follows from N, which is public.

| `SpaceReturnTest`: 10,000 records, of which 500 stay | Stored slots after a minute |
| --- | --- |
| Before | 256,024 |
| A refresh at once, with shortened cycles | 132,288 |
| A refresh once N has been steady for 5 s, and two spare log extents instead of the load's four | 117,952 |
| **That, with shortened cycles** | 77,376 |

- **A refresh alone is not enough.** An array has dummy slots for the steps until its next job, and the cycles were fixed for the large shard. `StartRefresh` now limits them to the present period. That only makes jobs earlier, so no array overflows.
- **My first trigger fired in the middle of the deletes,** and the arrays then ended just under the factor of two.
- A factor of two does not fire after a split in halves. No large shard has been measured.

`ShrinkingStoreTest` fell from 673,664 slots to 94,144, and its writes had stopped 25 s after the deletes.

## A full provider

With 320 MiB, stores were refused when the fullest node's files had 111 MiB. After two reads and an overwrite of all records they had 167 MiB, so no node came near its reserve.

| Attempt to restore the pressure | Result |
| --- | --- |
| All nodes get their files' size / 0.9, before the deletes | Reads go on while nodes are low on space. Stores stay refused after the deletes, rightly: that capacity is below two empty shards' estimate. |
| One provider gets its files' size / 0.95, which leaves 10 MiB | Jobs filled the nodes, and fetches were still refused a minute later. That is below the node's reserve, where the docs promise only that nothing is lost. It was not traced. |
| One provider gets its reserve of 32 MiB, and its old capacity back before the deletes | Reads pass. **Stores stayed refused after the deletes.** |
| **The same as a last phase, after the store is full again** | Passes |

The third attempt shows an open defect, whose cause is calculated and not traced. A node reports dead bytes as neither used nor spare, and keeps as many as it has live bytes. Overwrites therefore look like
[a lower capacity](bugs/N-stale-growth-allowance.md), and deletes no longer make room. The test's first phases pass with a calculated margin of 3%. A node should count as spare what compaction can free.
That changes the sizing of the paged engine's sweep, so it waits for that engine's deletion.

## Existing request logs

`verify leakage --provider-logs` and `--cluster` make the checks that hold for any workload: labels are random, written once and at one provider, gets are sorted, sizes are public, and no slot is read by two rounds.

- A hedge reads a position from the other columns of its stripe, whose own rounds may read it again. A repetition is excused only if over k columns were read there, which needs parity and so a hedge. Only synthetic logs have tested that.
- A log does not name a document's owner. An owner counts as one if it puts no array, log batch or backup. Its items must have one size, and may be put again.
- The sizes of the backup's items are not checked. The tests of positions and ages need one shard with whole copies, which `ProviderLogsTest` starts.

## Cost

The module took 18,700 CPU seconds, against 15,100 on the paged engine on another day. That fills 32 cores for 10 minutes, and the fault scenarios' 8,500 for 4.5 more.
**So CI cannot end within 15 minutes by scheduling alone,** and no test has been made cheaper yet.

| `SharesTest`, by thread | CPU seconds of 304 |
| --- | --- |
| Compilers | 65 |
| The nodes' network threads | 52 |
| The nodes' writers | 30 |
| Jobs | 25 |
| The shard | 22 |
| Main threads, which start the processes | 27 |

That class writes 6 GB, and a new shard about 0.5 GB with three copies. So the first arrays cost a calculated 7 CPU seconds per shard, where the cheapest class with a cluster of its own takes 144.
They are not the main cost, although they were the first suspect. Untried: C2 for provider nodes, which now move many more bytes, and merging the classes that select this engine with those that then repeat them.

## Gaps in the reports, found by reading

| Gap | Now |
| --- | --- |
| A shard whose jobs could not finish refused every miss, and `status` showed it as serving. | After 3 s without a completed round, `status` says unavailable, and `/readyz` and a metric name it. Setting the leader's refusal cause instead would have reported the hits and deletes as refused too. |
| A node was in service as soon as it replied, before its listing. | It must be verified, as on the paged engine. |
| The erasure alert used the oldest extent's age, which grows without end on an idle shard. | The age is limited to the time since the shard last held no dead data. |
| The space check of drains and splits assumed equal bytes at all providers. With seeded pads, the closing provider holds many times more. | It uses the leaders' own estimate for each provider. |
| `status`, `safe-to-stop` and the space check assumed 8+2 stripes from 11 machines. | They use 4+2. |
