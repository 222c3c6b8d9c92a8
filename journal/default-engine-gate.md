# Whether the oblivious engine may become the default

**Not yet.** The seeds and the speed on one machine miss their conditions, and the others hold only on earlier commits.

| Condition | State |
| --- | --- |
| 20,000 new seeds | **Missed.** 7,127 ran on twelve commits, which were seeds 100000 to 107126, and 12 failed. Eleven had four causes that are fixed, and seed 106029 [had a fifth](bugs/N-slow-batches-of-returned-slots.md). A seed takes 7.5 CPU-seconds. |
| All fault scenarios and acceptance tests | Each has passed, [on several builds](acceptance-on-oblivious-engine.md). **No whole run was clean.** |
| The 101 scripts of earlier bugs | [Met](cases-on-the-oblivious-engine.md), on two earlier builds: 96 unchanged, and five as adapted copies. |
| Three independent testers | [Met](testers-of-the-oblivious-engine.md): 6.3 million operations, and no loss or wrong answer. None ran the last fixes, and all missed a loss that a seed found. |
| Speed on one machine | [Met](segment-reuse.md#the-comparison), with 1.04 times the rate, and at 15,000/s a fetch and store p99 of 12.9 and 14.9 ms against 15.9 and 17.2. Its p99 when saturated is worse. [Earlier code](one-machine-steady-state.md) gave 0.900 and 0.865. |
| Speed on one full shard | [Met](one-shard-gate.md#with-the-default-settings) with the default settings, in windows of 15 to 20 s. |

## Why the seeds were not made cheaper

| Option | Why not |
| --- | --- |
| A build with blocks of 112 bytes, estimated at half the time | It would not test the shipped sizes. |
| Nodes in memory, for about a third less | Seeds would no longer crash the nodes' item store. |
| Fewer large shards | The paged engine's simulation has as many. |

The seeds keep finding real bugs: four causes in the first 5,638, and one of them lost a record.

## Work that waits for the gate

These commits are in the history, and not in the tree. They form one series on 885ea1ec, so `git cherry-pick 885ea1ec..c3699c6b` applies the first part.
No full test run has covered any of them. Later changes to `docs/` and the README conflict, since the pages move.

| Up to | Contents | Its journal entry |
| --- | --- | --- |
| c3699c6b | Deletes the paged engine, converts at `cluster start`, and regroups the docs. The source keeps 122,600 lines. The fixture of 0.5.0 is not written. | `deleting-the-paged-engine.md` |
| a893f2eb | Index keys and `/v1/query`. It changes stored formats without new version numbers, and adds queries to every seed. | `index-keys.md` |
| 0e83caa2 | FHIR searches, `$everything` and `$purge`, against a fake shard only. **Two decisions come first:** `$purge` deletes resources that patients share, and a resource with over 16 keys is refused, also by the converter. | `fhir-search.md` |
