# Independent tests of the oblivious engine

Models that wrote none of the engine read it, recorded clients' traffic under faults, and checked each record against the promises.
Their load generator and checker are outside the project, and share no code with its suites.

## The data path and the gateways

No run lost a record or gave a wrong answer, and the reading found no way to. Four findings concern availability.

### Reading

It covered 871ed35c: the log, stores, fetches, rounds, the cache, jobs, workers, the warm successor, the refill, and the directory's blocks and schedule.
It also covered the later copy of unpinned blocks (2742aa55) and the short first log extent (44f2f1bd), but not splits, the backup or the directory's damage table.
These suspicions were wrong:

| Suspicion | Why it is safe |
| --- | --- |
| A former leader has not recorded its own removals, so an update could restore an old block under a reused number. | A new leader streams only after it has applied the whole previous epoch. `CacheReplicator` relies on the consensus layer for that, and does not check it. |
| A worker has another key with the same generation number, and writes arrays that nobody can open. | `Configuration` compares a digest of the whole keyring. |
| Log sequences and steps wrap after 2^31. | Both are compared only for equality, or modulo 2^31. |
| A checkpoint gives a reused block number its previous state. | Steps are restored in order, and dirty blocks after them. |
| A node's old disk has part of an array, and counts as complete. | A listing reports each array of which the node lacks items. |

### Runs

Each run had three gateways, one shard and six nodes per provider (4+2). Those and three closed-loop generators shared 8 saturated cores.
The generators sent stores, fetches, deletes, conditions, repeated keys, batches, FHIR requests and exports, and read every record back at the end.
Rates count answered operations, and the mean includes all outages. A restart of all processes took about 35 s.

| Run | Build, pads | Blocks, cache | Faults | Operations | Per second: mean, peak | Fetches that missed | Leaders |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 871ed35c, full | 92,000, 12 MiB | Leaders cut off (10), killed (3), and restarted on an old and on an empty disk; gateways paused (10); workers killed, paused and cut off (7); nodes killed and paused (4); connections reset | 209,212 | 644, 2,457 | 78% | 28 |
| 2 | 871ed35c, seed | 95,000, 8 MiB | Leaders cut off (5); gateways paused (7); worker faults (7); provider outages (2); one empty disk in each provider; nodes paused and cut off (4); connections reset | 890,887 | 3,604, 9,181 | 73% | 17 |
| 3 | 871ed35c, full | 37,000, 8 MiB | Power loss of everything with unsynced writes undone (4), two of them at a checkpoint and one with an empty disk in each provider | 260,300 | 297, 2,872 | 66% | 6 |
| 4 | 871ed35c, full | 51,000, 8 MiB | Jobs on followers. Leaders cut off (7); gateways paused (15), killed (5, one with an empty disk), stopped (2) and all killed (2); node faults (6, two with empty disks); a key rotation | 438,520 | 714, 3,808 | 71% | 22 |
| 5 | 871ed35c, seed | 24,000 records, 8 MiB | One at a time: nodes paused (3) and killed; SIGTERM of the leader; leader cut off from a provider (2); a broken gateway link; provider outages (2) | 644,003 | 3,039, 7,493 | 61% | 6 |
| 6 | 44f2f1bd, seed | 67,000, 24 MiB | Records of up to 16 MB in flight. Leaders cut off (7), killed (4), restarted on an empty disk (2) and stopped; gateways paused (15); worker faults (2); a paused node | 213,123 | 847, 5,103 | 44% | 27 |

In a series of leader faults, each new leader was disabled 0.02 to 1.5 s after it was found. Refills read from 0 to 127 rounds and up to 10 log extents.
Only runs 2 and 5 sustained thousands of operations a second, and both had seed pads.

The checker was tested on run 1 with seven corruptions: a stale version, a lost store, a deleted record that returns, a changed body, a refused store with an effect,
a repeated ETag and an unreadable record. It detected each in 20 of 20 records.

### Promises

| Promise | Result | Evidence |
| --- | --- | --- |
| Durable | Held | 159,424 records read back. No answer was `page_unreadable`. |
| Linearizable, with conditions, batches and exports; deleted stays deleted | Held | 2,020,327 operations, 367,401 of them conditional |
| Bytes, media type and ETag are those of one store; no ETag repeats | Held | 1,136,167 fetches, 511,610 ETags |
| A refusal has no effect; an unknown outcome applies at most once | Held | 122,762 refused writes; 11,066 unknown ones, of which fetches returned 358 |
| A repeated key returns the first result, and a reused one 422 | Held, for keys up to 280 s old | 104,371 and 21,315 requests |
| No answer during a provider's outage | Held | 82,468 requests |
| No 500, only listed codes, required headers; wrong digests and unsupported headers are refused | Held | 2,404,820 responses |
| An export has each record once | Held | 1,592 complete streams |
| Service and redundancy return, without `recovery_required`, and no process exits | Held | `status` was healthy after all six runs. |
| A gateway with an old or empty disk catches up | Held | Only one old disk, and four empty ones |
| Records outlive a key rotation | Held | One rotation |
| A provider's outage causes no 504 | Held for one outage by itself | 6,191 writes. No silent provider was tested by itself. |
| Service continues with a broken link between gateways | Held | One link: 59 writes got 504, and one request 503. |
| Service continues with one node of each provider down | Held for a killed node, **degraded** for a paused one | Finding 1 |
| A leader that is cut off from a provider hands over within 3 s | **Broken** in one of two cuts | Finding 2 |
| SIGTERM fails no request | **Broken** on 871ed35c, held on 44f2f1bd | Finding 3 |
| `disk_full` only when space is low | **Broken** on 871ed35c, held on 44f2f1bd | Finding 4 |
| Unlinkability, erasure, the audit log, credentials, `recover`, splits, conversion, membership, zones, spares, full disks, lying nodes, lost shares, PostgreSQL, the clients and commands, the limits of requests and waits | Not checked | |

### Findings

1. **A paused provider node makes the leader abandon the jobs of both healthy workers** as late. That happened in all four pauses without another fault, on both builds.
   Rounds then stalled, and 37 to 1,122 requests per pause (up to 3%) got `overloaded`. A killed node caused no refusal.
   The likely cause is that `ArrayWrite` waits for a straggler for 750 ms plus four times the other nodes' latency, whereas `RemoteJob` allows a delay of 800 ms. No run without workers confirms that. Open.
2. **A leader that was cut off from a provider** was replaced after 2.6 s and 3.5 s, on saturated cores. The second log line named no cause. Open.
3. **SIGTERM of the leader** refused 167 requests with `provider_unavailable` in the successor's first second. One repetition on 44f2f1bd refused none of 40,750.
4. **A new leader refused stores with `disk_full`** on disks with 67 GB free, 230 times in three runs. Nodes that had not replied yet counted as having no space.
   44f2f1bd fixes it, and none of run 6's 27 leaders did so.

## The providers and recovery

No run lost a record outside a recovery's loss window, undid a delete or gave a wrong answer, and the reading found no way to.

### Reading

It covered the inventory, repair, placement, array transfers and the backup in `storage`; `damage`, `refresh` and `backup` in `engine`; and `recover`.
It also covered every change of the servers' and commands' code from 871ed35c to 613762d0, but not the provider node's older code. These suspicions were wrong:

| Suspicion | Why it is safe |
| --- | --- |
| The read thread and a refill share a `Permutation`, and a race selects another slot, which authenticates. | It is immutable, and the map of permutations stays on the shard's thread. |
| A new leader holds an unpinned copy of a block that the directory pins, and evicts it before its job. | The refill pins every block of the window, also a cached one. Jobs wait for the refill. |
| The refresh after deletes needs no new event, so an idle shard repeats it for ever. | Its arrays are sized for the shortened cycles, well below the factor of 2 that starts one. |
| The repair of colocated pieces writes colocated ones again. | The width follows from the operator with the fewest machines, and placement puts machines before health. |
| A second recovery replays the old backup from a node's old disk. | Positions skip 2^32 at a recovery, and a batch must continue the restored checksum. |
| A delete of an absent record is acknowledged before an earlier delete of unknown outcome is backed up. | It is a log entry too, and waits for the proof of everything before it. |

### Runs

Each run had three gateways, which ran their own jobs, and seven nodes per provider (4+2 and a spare). Those and three closed-loop generators shared 8 cores.
The cache was 8 MiB per gateway, and the erasure deadline 100 s. Each fault ran once, in the order given. The mean rate includes all outages.

| Run | Build, pads | Shards, blocks | Faults | Operations | Per second: mean, median, peak | Fetches that missed |
| --- | --- | --- | --- | --- | --- | --- |
| 7 | d8f6a934, full | 2, 54,000 | One empty, two rolled-back and one corrupted disk (360 sectors), each in another provider, and then a paused leader. Two nodes each of two providers down for 14 s, of which one pair returned empty. A silent provider. One old gateway disk. A drain, after which the drained node and another were wiped. `recover` with one node of each provider down. | 1,123,766 | 4,519, 5,007, 9,196 | 31% |
| 8 | 8e70ad7d, seed | 3, 80,000 | Power loss of everything with unsynced writes undone, and one empty disk in each provider. During a bulk delete: another power loss, all gateways on old disks, and `recover --replace-state`; 53 s after that loss, a second `recover` with one node of each provider down. The refresh after deletes. A paused and a cut-off leader. | 626,655 | 1,393, 709, 5,543 | 27% |

Run 7 sustained thousands of operations a second. Run 8 did so only between its three restarts, and had 3,400 to 4,500 shortly before each.

The checker splits a record's history at each recovery. Each part must be linearizable from a state that no acknowledged delete has replaced, nor a store that was acknowledged before the printed time.
It detected an undone delete and the loss of such a store in 20 of 20 altered records each. Keys whose first result fell within 6 s of a recovery's crash were not repeated.

For erasure, random 32-byte strings were sampled from the nodes' files every 10 s, and searched for in their final files. The search found 78% and 62% of the newest ones.

### Promises

| Promise | Result | Evidence |
| --- | --- | --- |
| Durable with one lost, old or corrupted disk per provider, also in a power loss | Held | 73,426 records read back. No answer was `page_unreadable`, and no sample of the metrics had a kept extent. |
| Two lost disks of one provider lose nothing after a healthy `status` | Held | Once, without a change of leader before the repair |
| Linearizable; deleted stays deleted; bytes, media type and ETag are those of one store | Held | 1,394,730 operations, 734,210 fetches |
| A refusal has no effect; an unknown outcome applies at most once; keys return their first result | Held | 117,832 refused and 4,173 unknown writes; 62,511 repetitions |
| `recover` undoes no acknowledged delete | Held | Three recoveries. 5,171 deletes were acknowledged from 1 s before the printed times on. |
| `recover` loses under 1 s of stores, and none before the printed time | Held | The last write was acknowledged 0.07 to 0.14 s after that time. 26 records needed a loss within the window. |
| `recover` works with one node of each provider down | Held | Twice; the command took 5 and 6 s. |
| Old directories refuse everything with `recovery_required`, and delete nothing | Held | None of 12,145 responses was an answer, and the recovery was complete. |
| One gateway with an old disk catches up | Held | Once |
| Service continues with two nodes of a provider down, given a spare | Held | No request was refused, at over 5,000 a second. |
| Clients go on during a drain, and a drained node holds nothing that is needed | Held | 25 s without a refusal |
| No answer during a provider's outage | Held | 36,476 requests |
| Redundancy returns, and no process exits | Held | `status` was healthy within 28 s of each wait's start. |
| Old data leaves the disks within the deadline, and before `erased_before` | Held | Of 50,199 samples that were 60 s old or more, only 8 of a write probe remained. Load replaced the extents, so no refresh for the deadline ran. |
| Erasure on an idle shard or on gateways; no label is reused after `recover`; unlinkability; lying nodes; a provider's rollback; full disks; splits; workers; PostgreSQL; credentials; the audit log | Not checked | |

### Observations

1. **Two write probes, 1.1 MB of random bytes, stayed on one node** for at least 125 s, from about the time of a provider's outage. A probe's deletion is sent once, and only the next probe repeats it. They hold no data.
2. **After the second recovery of run 8, the rate stayed under 1,000 a second for 20 s,** during the refresh. Clients' connection attempts failed, and few requests were refused.
   About 1,500 clients were reconnecting to cold JVMs on the same 8 cores. The other two recoveries reached 2,000 within 10 s of service. The cause was not traced.

## Splits, conversion and PostgreSQL

No run lost a record outside a provider's rollback or gave a wrong answer, and the reading found no way to. One finding broke erasure, and is fixed.

### Reading

It covered `split` and `workers` in `engine`, the converter, its reader of pages and logs, and the PostgreSQL provider's statements and sessions.
It also covered every change of the product from 613762d0 to 3abf9a19, but not the converter's reader of backups. These suspicions were wrong:

| Suspicion | Why it is safe |
| --- | --- |
| A deposed parent activates a child after its successor has accepted writes again. | The successor revokes a freeze only after it has opened a session, which ends the old one and waits for all that it proposed. |
| A delayed copy undoes its own retry at the child. | Each timeout raises the generation, and the child rejects lower ones. |
| The converter drops the records of silent nodes. | It stops instead. An entry that is in no page stops it too. |
| With two queues of dirty blocks, a checkpoint restores a removed block whose number was reused. | Only a number's last use counts, and that lies later in the log, so its extent is retained. |

For the last, a replica was restored from its own checkpoint after every log entry, under overwrites of few records and short rounds.
All 150,424 states of 100 seeds equalled the original's. Without that rule, 4 of 4 seeds failed.

### Runs

Each run had three gateways with 8 MiB of cache, and three closed-loop generators. They shared 8 cores with each other and, at a lower priority, with CI.
Runs 9, 10 and 12 began on the paged engine. Its gateways and up to one node of each provider were killed under load, and one history spans the conversion.
Each fault ran once, in the order given. The mean rate includes all outages, also the conversion's 27 to 40 s.

| Run | Build, pads | Layout, blocks | Faults | Operations | Per second: mean, median, peak |
| --- | --- | --- | --- | --- | --- |
| 9 | e2380952, seed | 2 shards, three copies, 31,000 | A conversion that was killed while it copied, and repeated. Two nodes and a gateway on their paged disks. Leaders paused (2) and cut off (2). A whole provider rolled back by 10 s. | 423,398 | 2,460, 1,854, 10,060 |
| 10 | e2380952, seed | 2 shards, one PostgreSQL provider, 29,000 | A conversion. PostgreSQL stopped without a checkpoint, one of its processes killed, and all paused. A paused and a cut-off leader. The file systems of one provider full for 15 s, and then those of all gateways. | 586,291 | 3,255, 2,870, 12,557 |
| 11 | e2380952, full | 4+2, one worker, 56,000 | A split from 1 shard to 3. During the copy: the child's leader paused, killed and cut off; two empty and two paused nodes; the parent's leader paused; the worker killed. The parent's leader paused in a cutover, and killed while it deleted. A child's leader paused during that deletion. | 391,416 | 2,987, 3,117, 6,360 |
| 12 | cf0b9d5a, seed | One PostgreSQL provider, 33,000 | A conversion. The leader restarted on an empty disk, and later led from the downloaded checkpoint. A paused and a cut-off leader. All gateways killed. PostgreSQL stopped. A split from 1 shard to 2, with the child's leader paused and killed, and all gateways killed. | 528,554 | 2,715, 3,041, 8,356 |

Only run 12 had the two queues of dirty blocks. An error in its script skipped the split's later faults, and the split finished during the final read-back.
No run had the later repair of returned slots (e6137007, 3abf9a19). The simulation found [that loss of records](bugs/N-returned-slot-without-redundancy.md), and no tester's reading or run did.

Run 9 showed two errors of the checker. Its search did not apply a write of unknown outcome only to satisfy the condition of another one, and so rejected one valid record.
It also required a complete export after the rollback; it now requires each record that was written between the rollback and the export.
After the corrections it agreed with an exhaustive search on 4,000 histories, and detected 138 of 138 corruptions.

### Promises

| Promise | Result | Evidence |
| --- | --- | --- |
| Durable; linearizable; deleted stays deleted; bytes, media type and ETag are those of one store | Held | 1,621,761 operations, 947,701 fetches, 75,444 records read back |
| A refusal has no effect; an unknown outcome applies at most once; keys return their first result | Held | 51,543 refused and 4,018 unknown writes; 78,795 repetitions |
| A conversion keeps records, ETags, media types, deletes and idempotency results, also if it is killed | Held | Three conversions; 216,632 fetches of converted versions, and 502 keys repeated across one |
| A converted gateway refuses its paged disk | Held | It exited with 2, and caught up on an empty one. |
| Records, ETags, export partitions and keys outlive a split, which finishes by itself | Held | Three handovers. Those of run 11 took 99 s together. |
| A provider's rollback causes errors, and no old data | Held | 6,292 records gave `page_unreadable`, none before the rollback. |
| Those records can be overwritten or deleted, and later stores are safe | Held | None of 13,551 records was unreadable after a later write. |
| A crash of PostgreSQL loses nothing, and nothing is answered meanwhile | Held | Three crashes; 15,267 requests during two of them |
| Full provider disks refuse only stores, and lose nothing | Held | 38,951 `PUT`s got `disk_full`. All 47,419 fetches and 4,758 deletes that got a response were answered. |
| Full gateway disks cause refusals, and lose nothing | Held | Once the disks were full, requests got `no_leader`, and 26 writes 504. Service returned 2 s after the space. |
| Redundancy returns, and no process exits | Held | `status` was healthy after runs 10 to 12, and before run 9's rollback. |
| Deleted data leaves a PostgreSQL server within the deadline, and `erased_before` advances | **Broken** after a conversion on e2380952, held on cf0b9d5a | The finding below |
| A provider that restores its data; the limit on growth; a split with unreadable records or a `recover`; a conversion of stripes, with full pads, from a backup or killed in its commit; PostgreSQL standbys and full databases; unlinkability; lying nodes; credentials; the audit log | Not checked | |

### Finding

**A conversion's tombstones blocked erasure at a PostgreSQL server.** They were rows that nothing deleted, so their partition was never truncated.
In run 10, with a deadline of 80 s, 88 of 100 sampled shares were still in its files after 112 s, and none of 300 in other partitions. `status` was healthy.
f8e2c75e [moves the tombstones](bugs/N-conversion-without-commit-record.md). In a run with little load and a deadline of 40 s, none of 300 samples remained, and `erased_before` passed the conversion after 45 s.
By reading, that commit moves a tombstone only while two providers list it. So the defect returns once every disk of the other three has been replaced.
