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
