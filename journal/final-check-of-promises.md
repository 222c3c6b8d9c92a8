# The final check of the promises on the oblivious engine

A model that wrote none of the product read the engine, recorded clients' requests and responses under faults, and checked each history against the promises.
Its generator and checker extend [those of the earlier tests](testers-of-the-oblivious-engine.md), and share no code with the project's suites.

**No history violated a promise.** The runs do not check unlinkability, latency or scale, and only 9 of the 101 bug cases were repeated. The paged engine, which remains the default, was not tested.

## Builds

| Commit | Code |
| --- | --- |
| b61f9e0e | The final product code, with `engine=oblivious` |
| 276e0342 | An earlier state of the same branch, with `engine=oblivious` |
| 4be0a6a4, bd3151ba, 54e68c4c, 842db813 | The branch that [deletes the paged engine](deleting-the-paged-engine.md), which was not merged. The last two are not in the history; they have the product code of 23c796f8. |

That branch has a fix that the final code lacks: a node counts as spare the dead bytes that compaction can free (519e63ad). **All runs and cases with full disks had that fix.**

## Runs

Each run had three gateways with 8 MiB of cache. They shared 8 cores with the provider nodes, two or three closed-loop generators and, in most runs, CI.
The generators sent stores, fetches, deletes, conditions, repeated keys, batches, exports, queries, FHIR searches, `$everything`, `$purge` and conditional writes, and read every record back at the end.

| Scenario | Layout | Faults | Commit: operations, median per second |
| --- | --- | --- | --- |
| Lying nodes | 2 shards, full pads | One node of each provider forges, moves and replays slots, falsifies listings and discards puts for over 20 s, during which a leader is paused. A whole provider lies for 4 s. Five leader faults. An outage. An idle period as long as the erasure deadline. A provider rolled back by 10 s. | 276e0342: 492,537, 2,913; 54e68c4c: 350,376, 1,966; **b61f9e0e**: 344,985, 2,019 |
| Split | 1 shard to 3, one worker | Leaders paused and killed; two empty and two paused nodes. Only the first run reached all its faults: the others had finished the split before those of the cutover. | 276e0342: 419,032, 3,289; 54e68c4c: 230,456, 2,426; **b61f9e0e**: 179,204, 1,619 |
| Leaders | 2 shards, seed pads, two workers | About 20 leader faults in series; workers killed, paused and cut off; lost node disks; a key rotation; an outage; SIGTERM | bd3151ba: 176,848, 614; 842db813: 239,823, 806; **b61f9e0e**: 238,197, 977 |
| Node disks | 2 shards, a spare in each provider | Empty, old and corrupted disks; two nodes of a provider down; a silent provider; an old gateway disk; a drain; `recover` | bd3151ba: 543,080, 2,598; 842db813: 564,274, 2,638; **b61f9e0e**: 700,895, 3,781 |
| Power loss | 3 shards, seed pads | Power loss of everything with unsynced writes undone, and an empty disk in each provider. All gateways on old disks, and two recoveries, during a bulk delete. | 4be0a6a4: 218,113, 11; 842db813: 247,683, 6; **b61f9e0e**: 284,819, 451 |
| Conversion | From release 0.4.0; 2 shards, one PostgreSQL provider | The conversion; crashes of PostgreSQL; full provider disks, then full gateway disks | 4be0a6a4: 448,897, 2,362; 842db813: 437,355, 2,172. **Not run on the final code.** |

The medians include outages; in the power-loss runs, restarts and recoveries dominate them. The sums below cover all 17 runs.

## Promises that were checked

| Promise | Check | Result |
| --- | --- | --- |
| Durable | Every record is read back. | Held: 283,246 records |
| Linearizable; deleted stays deleted | A search for a linearization of each record's operations, with conditions, batches, exports and queries | Held: 6,116,574 operations |
| No torn write: bytes, media type and ETag are those of one store | Each fetch is compared with the store of its ETag. | Held: 3,361,829 fetches |
| No answer while a provider is unreachable | The status of each request within an outage | Held: 106,310 requests, 2,431 pages of queries |
| A refusal has no effect; an unknown outcome applies at most once | The linearization | Held: 275,184 and 12,899 writes |
| An ETag never repeats | All ETags of each id | Held: 1,110,851 ETags |
| A repeated key returns the first result, and a reused one 422 | Repetitions at any gateway | Held for keys up to 280 s old: 248,483 and 57,871 requests |
| No 500; only listed codes; required headers | Each response | Held: 6,256,745 responses |
| An export has each record once | Each complete stream | Held: 8,447 streams |
| A query returns every record that had the key throughout, none without it, and none twice | Each result is a read, and each omission must be linearizable as an absent record or key. | Held: 47,034 complete queries and FHIR searches, with 579,834 omissions; 1,465 of several pages during splits |
| A query returns only ids that the credential may read | Queries with a prefix credential | Held: 585 queries |
| `$purge` deletes the patient's resources and no others, and nothing if it is refused | Fetches after each purge | Held: 1,988 purges; 174 fetches after refusals |
| Concurrent conditional writes of one identifier create one resource | Statuses and a search | Held: 5,901 groups |
| Lying nodes cause no wrong answer and stop no shard | The linearization, and `status` afterwards | Held three times. After a wholly lying provider, `page_unreadable` lasted for up to 1.4 s. |
| A provider's rollback causes errors and no old data; its records can be overwritten | The linearization, and the read-back | Held three times: 9,657 records were unreadable, and none after a later write. |
| `recover` undoes no delete, and loses under 1 s of stores | The history is split at each recovery. | Held in 9 recoveries. The last write was acknowledged at most 0.39 s after the printed time. |
| Records, ETags and keys outlive a split, a key rotation and a conversion | One history spans each. | Held: 110,634 fetches of converted versions |
| Full disks cause refusals and lose nothing | The linearization, and the times of `disk_full` | Held twice, not on the final code |
| Service and redundancy return, and no process exits | `status` after the faults, or before a rollback | Held in every run |
| An idle shard erases within the deadline (50 s) | Samples of the nodes' files are searched for at the deadline. | Held: none of 3,900 remained, and the search found 4,369 of 4,384 new ones. None of 1,000 remained at PostgreSQL, under load. |
| Raft logs are erased within the deadline | The same for gateways | Held for log files: none of 1,261 samples. 51 were in checkpoints, probably as live directory entries; that was not traced. These runs had no pad seeds. |
| No id, index key or body in any data file, log or metric | A search for the generators' markers, with a control file | Held in every run |

The checker detected all 24 kinds of corruption of a real history, 17 of them new: omitted, foreign and repeated query results, wrong purges, two conditional creates, a marker in a file, and samples that outlive the deadline.
Its first check of a conversion reported 9,674 false violations, because it assumed that release 0.4.0 stores `meta.lastUpdated`. It was corrected, and the same history then passed.

## Promises that were not checked

| Promise | Covered only by |
| --- | --- |
| Unlinkability, beyond the search for plaintext. It is [not met](../docs/concepts/guarantees.md) for large records. | [The leakage suite](oblivious-leakage-suite.md) |
| Tail latency, throughput, and the brief's 60 million records | `TailLatencyTest` and [the measurements](../docs/concepts/scaling.md) |
| No label collisions | The construction of labels, and the simulation's `LABEL_WRITTEN_ONCE` |
| Credentials, revocation, the audit log | `AccessAndAuditTest`, `RevocationTest`, `AuditLogTest` |
| Zones, five gateways, changes of membership other than a drain, clock jumps | The fault scenarios, the simulation, `ZoneTest`, `MembershipTest` |
| PostgreSQL standbys and promotions | `PostgresqlStandbyTest`, `PostgresqlFailoverTest` |
| The Java client, the command line, import and `restore` | `BulkCommandsTest`, `ImportRoundTripTest` and the clients' tests |
| Limits of requests and waits; SIGTERM fails no request; the time of a handover; key retirement | `LimitsTest`, `DrainTest`, `KeyRotationTest`, the fault scenarios |
| The erasure of pad seeds; 409 from `$purge` for a shared resource | `RaftLogErasureTest`, `FhirLookupTest` |
| Bounded disk use | The simulation, in which [seed 106029 fails](bugs/N-kept-arrays-double-space.md) |

## Bug cases

Nine of the [101 scripts](cases-on-the-oblivious-engine.md) ran, on bd3151ba, and passed; adapted copies were used where they exist. None ran on the final code, since CI left room for only one cluster.
They are `erasure_blocked_by_one_unwritable_segment`, `split_stalls_despite_free_space`, `restart_turns_free_segments_into_full_disk`, `drain_fills_remaining_nodes`, `full_disks_with_two_nodes_on_one_machine`,
`safe_to_stop_with_peer_low_on_space`, `transient_read_errors_erase_intact_shares`, `scrub_misses_damaged_chunk_headers` and `old_gateway_disk_not_detected`.

## Reading

It covered the leader, the log, the cache, rounds, failover, jobs, damage and refresh; the directory; arrays, the inventory and repair; index keys, queries, FHIR search and `$purge`; and most product commits from 44f2f1bd to bae75de5.
It did not cover the backup's writer, splits or most of the workers' code. It found two defects, both fixed in d150ed29:

1. `$purge` answered 200 and left resources that refer to the patient by another gateway's absolute URL.
2. Its 200 did not wait for the backups of the other shards.

Changed tests were read for strictness. 0d568fa6 loosened `DISK_USE_IS_BOUNDED`, and was reverted. The others that were read are as strict as before.
On the unmerged branch, no test in CI starts the earlier release after an interrupted conversion, or searches for a converted resource.
