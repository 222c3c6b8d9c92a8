# How the fault suites are built

## Checking linearizability with unknown outcomes

An outage leaves many writes whose outcome is unknown, and each may take effect at any later time. A
plain search doubles with each one. Every store has a unique body, which splits them in two: one
whose body was fetched must have taken effect before that fetch ended, and the others all lead to
one of two states, absent or "some unobserved version". The search uses such a write only when a
later answer needs it, and drops configurations that used more of them than another.

These reductions are easy to get wrong, so a test compares the search with exhaustive enumeration on
100,000 random histories.

## Partitions without root

The first plan gave each node its own membership file, with one proxy for each pair. It was dropped
before it was built: Raft replicates its members' addresses, so one node's view would overwrite the
others'. Now each port has one proxy, all nodes share one membership, and a proxy finds the process
behind a connection in `/proc`, and only once a partition exists.

## Full disks

A small tmpfs needs root. `prlimit --fsize=0` does not, and it can be lifted from a running process.
It is harsher than ENOSPC, since overwrites fail too, but it does not lower the free space that a
node measures. The simulation's disks have a real capacity and cover that path.

## The simulation

Raft is a model of what a correct group may do, not a simulation of its messages. That makes stale
leaders and lost proposals frequent, but leaves the vote floor to the real processes.

Latencies are 4 to 20 ms, far above a real network's. A seed's cost follows its rounds, and slow
messages keep work in flight when a fault strikes, for few rounds a second. A seed cost about 0.2 s
of CPU with a model of the storage node and 0.45 s with the real engine, on a busy machine. The real
engine stayed, because it puts torn writes, compaction and repair under the same faults.

## The long run

The goal was 100,000 seeds. Eight cores of a shared, overloaded machine ran 40,000 in an hour, in four
blocks, each on the newest commit at its start. [bugs-found.md](bugs-found.md) explains each failure.

| Seeds | Failed | Cause |
| --- | --- | --- |
| 0 to 9,999 | 1 | Slots committed after their pads were dropped |
| 10,000 to 19,999 | 2 | A flaw of the workload |
| 20,000 to 29,999 | 2 | A stale orphan deletion; the `SPACE_IS_BOUNDED` case |
| 30,000 to 39,999 | 1 | The same stale orphan deletion, before its fix |

## The first independent check

A model that wrote none of the code repeated the check on commit 2a2738a, after a change
to the sweep. The machine had 32 cores and a load average near 200.

| Run | Result |
| --- | --- |
| `verify faults --seed 210107`, native providers | 19 of 19 scenarios passed: 140,648 calls, 29,534 refused, 342 unknown |
| Simulation, seeds 100,000 to 105,999 | 0 of 6,000 failed: 5,212,826 calls |
| provider-outage, seed 210108, with a temporary counter | Passed. The three outages contained 684, 113 and 890 calls, so `REFUSES_DURING_OUTAGE` was not vacuous. |
| Mutation 5, whose patch changed with the sweep | Caught in 40 of 40 seeds |

The histories were checked for Durable, Linearizable, Deleted, Refuses, torn writes, the first six
request promises of [guarantees.md](../docs/concepts/guarantees.md), and the return of service and redundancy.
The simulation adds the traffic invariants, recovery and bounded space. A history cannot show the
other promises; every test and rule that the document names for them exists. The full leakage suite
and `--postgresql` were not repeated.

### What nothing checks

- **Tail amplification.** Tests show that hedges are sent and that a paused node causes no outage.
  None measures latency with 200 ms pauses, and none disables `HEDGED_READS`.
- **Label collisions at 240 million labels.** This rests on the 128-bit length; the runs are far smaller.
- **Export under faults.** The recorded workload has no exports.
- **That an outage contains calls.** `REFUSES_DURING_OUTAGE` would pass on none, and it ignores a call
  that ends after the outage (21 of 134 in one outage above).
- **The ETag of a HEAD or 304** for a store whose outcome is unknown and whose body nobody fetches.
  It need only differ from the known ETags.

### Second reading of changes to tests

| Commit | Change | Verdict |
| --- | --- | --- |
| f61e596 | Conditions do not use ETags from a 304 | As strict. No rule changed, and every 304 is still checked. Only `If-None-Match: *` could reveal a new ETag, which the model cannot match to its store. |
| e445625 | Mutation 6 expects `RECOVERY_REQUIRED` | Stricter |
| 42bdcfa, 100b96c | PostgreSQL in both suites | As strict for native providers, with one more scenario |
| 6627b7b | A fixture uses `SplittableRandom` | As strict; the checks did not change. |
| 92b4da1 | A hedge is a request whose labels were all just read | Stricter for mixed requests. Looser for a whole repetition at the same node within 5 s, which only the exact read-once check now sees. |
| 92b4da1, aad8d00 | The hedge check exempts missing shares and a new leader's refill | Narrower, but justified, and it still fails without hedges. The linking tests do not see a refill within 5 s that repeats only labels just read. |
| b713135 | One failed get waives a run's write-once and read-once checks | Looser. The suite fails only if every run is waived. The simulation still checks both. |
| 481641c | Two rows with faults moved to the small scale; 12 leader stops for 15; 2 measured periods for 3 in quiet runs | Less statistical power at equal limits. Three other limits became stricter. |
| 16edd8e, b713135 | Overwritten pages: limit 0.75 on a new workload, for 0.60. Two controls changed their workload or test. | Not comparable. These were calibrated on results, so they detect regressions and are no independent targets. |

`verify faults` used to skip clock-jumps with exit code 0 when libfaketime was missing. It now exits
with code 2 before it starts a node, unless `--scenario` leaves that scenario out.

## The independent check of unwritten stores, early pages and erasure coding

A model that wrote none of the code used a client and a checker that share no code with the
repository. Twelve tasks each send bursts of 2 to 9 concurrent requests to one record, at random gateways:
stores of up to 70 KB, fetches and deletes, with conditions and with idempotency keys that are sent twice at
once, repeated later or reused for another request. Another 24 tasks create and fetch other records through
a 1 MiB cache.

The faults follow each other, with repair in between:

- Two nodes of one provider pause for 100 to 500 ms, which commits thousands of pages early in each run.
- They are killed during such a pause, together with a gateway, or with one node of each provider that
  is then rolled back, or with both, the gateway rolled back too.
- Each gateway pauses for 0.7 to 3 s. A provider freezes for 4 s. Every process is killed.
- Last, all gateway disks are destroyed under load, and `recover` runs with one node of each provider down.

| Promise | Check |
| --- | --- |
| Durable, Linearizable, Deleted, no torn write, atomic conditions, refusals without effect, at most once | An exhaustive search for an order of each record's calls, with a read-back of every record |
| Refuses | No answer to a call that lies within the outage |
| ETags and idempotency | One ETag for each body and the reverse; one result for each key |
| Statuses and routing | Only documented statuses, `Retry-After` with 503, and `Vadelma-Shard` as the routing key computes it |
| Recovery | A second read-back shows every acknowledged delete, and every store but those of the last second |
| Service and redundancy return | The status is healthy after each fault, and stores resume after deletes free a full disk |

The checker rejected all 20 corruptions of each of eight kinds: a stale version, an undone delete, foreign bytes,
a lost record, a refused store that took effect, two results for one key, an answer during the outage, and
an old version after the recovery.

| Commit | Cluster | Calls | Records with a violation |
| --- | --- | --- | --- |
| 4dd8f2c | Default; no reused keys | 204,637 | 0 |
| 4dd8f2c | `forward_writes=1` | 128,868 | **7**: [a lost store](bugs-found.md#found-by-an-independent-client), unrelated to forwarding |
| 1bdd0c6 | `data_pieces=2` | 159,173 | 0 |
| 1bdd0c6 | 256 MiB nodes, filled until stores were refused | 226,951 | 0, but not healthy for 120 s while full, so three faults did not run |
| 12b99a5 | The same | 191,749 | 0 |
| 2b2b632 | Default; each fault twice | 306,682 | 0 of 21,495 |

The last run follows both fixes and a3f0efe. On that commit, simulation seeds 810,000 to 810,999 all passed.
Two of its fetches got `page_unreadable` while nodes restarted after a rollback, probably because the old copy
answered before the other two were up. Both records were intact at their next fetch, but the log had already
told the operator to restore the provider's disks. That message was not changed.

In the fourth run the status was not recorded in enough detail to tell low space, which counts as degraded,
from a repair backlog. It was healthy after the deletes and the recovery. A history cannot show Unlinkable, erasure
or tail latency, and SIGKILL does not test fsync.

### Second reading of changes to tests since 0150e2a

| Change | Verdict |
| --- | --- |
| The `WRITE_ORDER_SWEEP` control moved to overwritten pages | As strict for the product: the old row and limit stay, and a row is added. But the popular-records test has lost its only control, and the new limit was calibrated on results. |
| Popular records, trained on a random half, without a limit | An addition. It scores 0.386 (chance 0.316) at 100 operations per round, above the 0.35 that the original test must meet, and the original scores below chance. That limit says little. |
| Write-once and read-once are checked for each label | Stricter: a fault no longer waives a run, and read-once has a control. Late copies of a put are allowed, but the ground truth must show one sending round. |
| Backup labels and round type have limits; classifiers get item sizes | Stricter |
| `FaultChecks` counts a hedge from `data_pieces` copies; `MarkerExperiment` skips a piece's row byte | Unchanged for copies, and right for pieces |
| `DirectoryChecker` uses the quorum k + 1, and checks early pages | Unchanged for slots; stricter, since all four shares of an early page are checked. Mutation 8 is caught. |
| `TrafficChecker` compared a round's label lists instead of its requests | Looser: two replicas could get different bytes. It compares the shares again, except under erasure coding. |
| `RecoveryChecker` counts unwritten stores | As strict |
| Seeds draw forwarding and erasure coding | Wider, but only 4 seeds in 9 now use the default. |
| `FaultyCluster.endAllFaults` killed each gateway whose disk was full | Looser: it hid a gateway that neither halts nor recovers. Only mixed does so now, and full-gateway-disks is as before. |
| The proxy looks up a connection's owner only if its server is partitioned, in shared scans | As strict: the same directions are blocked. |
| The stored-data fixture was regenerated; `LayeringTest` has the module `network` | As strict; nothing was released. |

## The independent check of standbys, hedged backups and segment summaries

A model that wrote none of the code extended the client and checker above. The old checker accepted any 422 for a
reused key and two accepted requests with one key, and it had no failing exit code. The cluster has 5 gateways for
3 shards, 6 nodes in each provider and 1 MiB caches. The machine was heavily overloaded. One run has, under load:

- Pauses of two nodes of a provider; a silent leader with a silent node in each provider; old and empty disks.
- Five changes of leader, after each of which idempotency keys are repeated and reused.
- A provider that is silent for 30 s, and bursts of 12,000 small or 80 large requests at one shard.
- The loss of one node in each provider, repair, then the loss of two more.
- Three losses of all gateway disks while a provider is silent: one in steady state, one after a change of leader and
  one after a key rotation. Each `recover` runs with one node of each provider down.
- A restart with flipped summary bits, flipped share bits, truncation or a zeroed range in full segments.
- A search of all provider files for over 5,000 sampled shares, after an erasure deadline of 40 s.

In each full run the checker rejected every corruption of each of 21 kinds, up to 20 of a kind.

| Commit | Run | Calls | 504s when a provider fell silent | Other violations |
| --- | --- | --- | --- | --- |
| ba879f7 | Full | 264,004 | **4** duplicates of a keyed store, **19** after the rotation, **1** other | 0 |
| fb96f6f | Full | 334,096 | **3** after the rotation | 0 |
| 2604eb5 | Full | 313,666 | **1** store beside repetitions of completed stores of its record | 0 |
| 14c5d8d | Two outages of 30 s, three recoveries | 112,264 | 0 | 0 |
| 14c5d8d | Three recoveries after a rotation | 57,709 | **1** store beside other writes of its record | 0 |

Later full runs, each beside other heavy work:

| Commit | Calls | 504s when a provider fell silent | Shares left at the erasure deadline |
| --- | --- | --- | --- |
| f4f0ee2 | 352,460 | **1** duplicate of a keyed store, fixed in 9e8ccad | 0 of 8,198 |
| 6e9c7ff | 415,385 | 0 | **1,810** of 12,244 |
| 6e9c7ff | 416,250 | 0 | **467** of 12,119; none 2 s later |
| 6e9c7ff | 411,785 | **1** on a contended record | 0 of 7,498 |

The last 504 led to the [prediction at the proposal](unknown-outcomes.md#stores-that-the-directory-rejected).

The erasure misses came with the two largest stores. The first guess was the nodes, which have only 2.5 s to zero their
free files at a 40 s deadline. Starting that earlier failed `SpaceReclamationTest`'s limit on write amplification, and was
dropped. The guess was wrong, or at least not the main cause: the sweep read 8 overdue pages in each round, about 1,300 a
second, whatever the deadline. It now reads them at a rate that would clear them in 1/32 of the deadline. In virtual time,
after a burst of 60,000 pages, the oldest extent reached 44.7 s before and 22.6 s after; the sweep's share ends at 30 s.
At the default of one day, rounds change only above about 3.6 million overdue pages in a shard, or half that with the longest rounds.

fb96f6f addresses the duplicates and 14c5d8d the rotation. The last two 504s are consistent with the documented
exception for a store that the directory rejected, but a client cannot see that cause. In the third and fourth runs
the gateways died before the 1.5 s timeout after a rotation, so those say nothing about that case.

No recovery lost an acknowledged store, so the bound of one second was never approached. The check does not cover
Unlinkable, fsync, partitions, full disks, forwarding or erasure coding.

## The independent check of share MACs, write prediction and the backup backlog

A model that wrote none of the changes from 4c8e344 to 665b7c7 read them and found no defect in the data path.
Seeds 1000 to 3999 passed. So did 32 runs of `LoadedCluster` with 9 s of rejected, missing or corrupt shares at up to
three providers, two key rotations and, in 11 runs, a crash of the leader. Afterwards every record was readable, the
quarantine was empty and all old extents were released. Before the faults, the backup backlog was 0 in all 960 samples.

| Race in a command | Fix |
| --- | --- |
| A new leader counts no node as drained until its first checkpoint, so `membership apply --wait` could refuse a removal after a finished drain. A local cluster reproduced it. A drain has the same race with "in service". | With `--wait`, the change is repeated unless no state of the cluster would allow it. |
| `status` could sample a planned transfer and exit with 5, although no request is refused. Found by reading. | It samples for up to 6 s more, unless a provider or the gateways' majority is lost, or a recovery is required. |
| `keys retire --wait` ended on a conflict that followed an unanswered attempt. Found by reading, and not tested. | It repeats after every conflict. |

### Second reading of changes to tests since 4c8e344

| Change | Verdict |
| --- | --- |
| `refillDoesNotDelayFetches` became `refillDelaysNoOperationOnOtherPages` | Looser: it leaves out pooled records, whose fetches wait for the refill by design. It fails with unlimited refill batches. A second test has the old workload again, with limits of 750 ms for the median and about 10 s for all. The old limit of 750 ms for all cannot hold: the slowest takes 5.9 s. |
| `RepairTest`'s scrub test drops deleted labels while it waits | As strict: such labels were exempt before, and one must remain. A deletion between the wait and the assertion could still fail it, so both now use one read. |
| `ProviderFaultTest`'s rotation test no longer counts rejections | Stricter: the invariant covers unwritten stores and every seed. The test fails without `PadPool.onFenceProposed`. |
| `KeyRotationTest` adds a concurrent retirement | Stricter |
| `PageCostTest`, `SeededSharesTest` and `ProviderDisks` allow for the MAC's 16 bytes | As strict: the limits are unchanged, and sizes are still exact. |
| `LoadedCluster` has hooks; `FailoverFixture` uses `VirtualShard` | As strict: the workloads are the same. The fixture's random sequence changed. |
| Mutation 9 patches `WriteProposer` | As strict: 21 of 200 seeds fail, 13 of them as `LINEARIZABLE`. |
| `ForwardingTest` has a helper; `ClusterHealth` waits for the backup; the stored-data fixture was regenerated | Unchanged; stricter; as strict, since nothing was released. |

## The independent check of short outages, unreachable extents and key retirement

Another model that wrote none of the code audited the independent client. Its cluster has spare nodes, so it no longer
committed any early page, and it trusted `status`. A second selection therefore starts on the default 15 nodes and ends
on 29. Other work shared the machine.

| Scenario, under load | Nodes | Result of three runs |
| --- | --- | --- |
| Pauses of two nodes of a provider | 15 | 221 to 633 early pages |
| Ten provider outages of 1.9 s, with five clients on each record: conditions, deletes and repeated keys | both | No 504 |
| One empty disk in each provider, then the other two at the first healthy report | 15 | No record lost |
| One node of each provider returns altered shares with valid checksums | 15 | No `page_unreadable`; exactly those four nodes were reported |
| `keys retire --wait` while gateways restart in turn, the first having missed the rotation | 15 | Exit code 0, one generation at every gateway, all records readable |
| Four transfers of 1 MiB at a time, beside 4,500 closed-loop clients | 15 | None failed; the slowest took 7.0 s |
| All three replicas of some extents are away, then return | 29 | **Failed once**, see below |
| Erasure within 40 s after a burst to about 84,000 slots in one shard | 29 | 0 of 19,588, 14,181 and 15,957 sampled shares left |

The first erasure figure is weaker: sampling delayed the start of its deadline by several seconds. That now takes under 0.5 s.
The checker rejected a corruption of each of the 19 new observations, and 20 of 20 false `page_unreadable` answers.

| Commit | Run | Calls | Violations |
| --- | --- | --- | --- |
| 665b7c7 | First selection, seed 21 | 311,539 | 0 |
| ff85b8c | Second, seed 21 | 252,684 | 0 |
| ff85b8c | Second, seed 22 | 304,214 | **12** refused fetches |
| ff85b8c | 60 short outages on 15 nodes | 148,691 | 0 |
| 4dcf823 | Second, seed 22 | 340,161 | 0, although nothing had addressed the failure |
| 4dcf823 | Silent nodes, changes of leader and the 30 s outage of the first selection | 122,722 | 0 |

**The failure.** Records that are stored over 5 s after the three replicas left must be readable. Of 4,000, 12 got 503
`overloaded` after about 0.9 s, all on the affected shard and within 50 ms. The other shards answered within 0.2 s in that
second, and the records were intact later. Fetches of readable records on that shard took up to 1.4 s until shortly after
the quarantine began, 11 s into the fault. The guess, not tested: retries and the sweep get a round's read capacity before
clients do, and reads at silent nodes hold it until they time out.

A get is now not sent while too few of its replicas are reachable; it fails at once, as it does for crashed nodes, and holds
no capacity. In virtual time, with a key rotation to drive the sweep, during 5 s that began about 7 s into the fault, 14 successful fetches took 0.25 to 1.5 s and
173 were refused as overloaded after 1.5 s or more. With the change every answer took under 0.25 s, and the only refusal was
`page_unreadable`. That run did not tell whether any refused record was readable, so it does not prove the guess.
Without the rotation, the first fetches of an unreadable page waited for its quarantine or their timeout, and `UnreachableExtentTest`
failed its 250 ms limit. Since 0.4.0, one read quarantines a page whose nodes have been silent for 4 s, and the test runs both ways.

The first version of that change (351aaf0) passed the whole test suite and **failed** the second selection, seed 22: the quarantine
did not end within 30 s, and 3,399 records were unreadable at a read-back. A share failed synchronously, in the middle of the loop over providers, so its
page was counted as in flight again and the shard's read capacity leaked away. The failure is now reported in a later event (`PageReaderTest`).

After that last fix (4b1334e), both selections passed at their first run, unchanged: the first with seed 1 and 347,467 calls, and
the second with seed 22 and 326,594 calls. Erasure left 0 of 6,387 and 0 of 15,941 sampled shares.

Two more observations:

- When two of three nodes failed at all four providers, 15 to 26 writes got 504; in the two runs examined, all were deletes.
  No provider could take a hedge. [guarantees.md](../docs/concepts/guarantees.md) now states that assumption.
- One `keys retire --wait` ended with generation 2 alone, yet printed that generation 1 was still needed. The report includes
  followers, and one had just restarted, so it was probably replaying its log. No record was lost.

## An unexplained failure of `DrainTest`

On 6e9c7ff, at a load average of about 350 on 32 cores, a store without retries got no response for 10 s, probably
while a restarted gateway took its shard back. That gateway had needed 30 s to start. The client with retries saw no error.
The test passed in two earlier runs of the whole suite, and on that code twice by itself and once on two cores.

The likely cause is a new leader that was starved of CPU; the logs do not prove it. A gateway can hold a request for 6 s
of transfer, 1.75 s of routing and 1.5 s in the shard, which is 0.75 s short of the client's timeout. A shorter wait
would give a refusal instead of an unknown outcome, and the test would still fail.

That sum was wrong. Reading the forwarding path again found three defects, none of them proven to be the cause:

| Defect | Fix |
| --- | --- |
| Each transfer restarted the routing deadline, and the balancer repeats a failed transfer after 3 s. A successor that is starved of CPU could thus hold a request without bound. The shard's 1.5 s also starts again at the proposal. | No attempt starts later than 6.5 s (`RetryDeadlineTest`). |
| A transfer during a provider outage never ended, because no leader served. A refusal took 6 s and 511 attempts. | A leader that sees an outage announces no transfer: 1 attempt. An outage that begins within the transfer still delays refusals. |
| When a gateway left a shard's group, the shard's thread stopped before the routers knew. An operation in between was dropped, and heartbeats kept its link open. Found by reading; `DrainTest` does not reach it. | The removal waits for every router. |

A shard thread that gets no CPU while its gateway's event loops do still holds its operations. A gateway cannot tell it
from the progress of a large record.

A later failure, a refusal instead of a timeout, is in [failover.md](failover.md#refusals-just-after-a-planned-transfer).

`FaultSuiteTest` once reported that a paused gateway had exited. The shell that had started the suite in the background
ended in that second, and a trial showed that its stopped children then get SIGHUP. Start background runs with `setsid`.

## Checking the fixes to release 0.1.0

### The independent check

A model that wrote none of the fixes listed the promises, and checked recorded client traffic against them with a
client and a checker of their own. The checker rejected each of its doctored histories. The scenarios were:

- **Faults:** kills, pauses, an isolated gateway, a broken link between gateways, a gateway cut from one provider,
  provider outages, lost disks, and a crash of all nodes, with tokens revoked meanwhile.
- **Upgrade:** a rolling upgrade from 6c01109 under load.
- **Shrink:** 56,160 FHIR records of which 80% are deleted, then one record of 16 MiB.
- **Recovery** of the directory, and the known **bad inputs**.

| Commit | Calls | Result |
| --- | --- | --- |
| 20a506c | about 650,000 | No lost write or wrong answer. **Failed** the space bound: 31,574 to 32,443 slots against a limit of 30,720; see [sweep-convergence.md](sweep-convergence.md#a-tighter-bound). At a load average above 300 on 32 cores, the upgrade had gaps of 5.9 and 6.9 s. |
| e0203a9 | 288,733 | Passed at its first run, with the same limits. 13,408 slots remained, and all 5,619 records from before the upgrade kept their bytes and ETags. |
| cc78524 | 298,786 | Passed at its first run, unchanged, after two small cleanups. |

It did not cover unlinkability, erasure, PostgreSQL, changes of members, revoked certificates, lying nodes or power loss.

### The cost of the fixes

The fixes add work to the main job: zeroing the Raft log, and checks of headers and certificates. Three alternating runs
on an otherwise idle 32-vCPU machine compare the release with f0d95ae: `hospital` over HTTP/2 with 1,024 clients for 30 s
after 20 s of warm-up, 120,000 records, `--cache-mib 3`.

| | 6c01109 | f0d95ae |
| --- | --- | --- |
| Operations/s | 38,088, 41,698, 49,842 | 41,584, 51,033, 48,854 |
| Node CPU µs/op | 252, 253, 220 | 278, 238, 225 |
| Disk KB/op | 14.2, 13.7, 14.0 | 14.2, 14.0, 14.4 |
| Steal, cores | 1.5, 4.8, 0.1 | 5.6, 0.4, 0.1 |

The first three runs are void for steal and had not reached steady state. The others show no difference beyond 2% in rate
and 3% in bytes, and 2 to 8% more CPU time, against a single valid run of the release. No answer was wrong.

## The independent check of release 0.3.0

A model that wrote none of the code used a new client and checker. Each of three gateways and four providers had its own network
namespace, and routing rules dropped packets between them. Settings were the defaults, with `cache_mib = 2`. Clients sent fetches, batch gets,
stores and deletes, with conditions and repeated idempotency keys. The first run had 96 clients, and the others 36 to lower the machine's load.
Each run ended with a read-back, the loss of all gateway disks under load, `recover` and another read-back.

| Commit | Faults | Calls | Violations |
| --- | --- | --- | --- |
| 2b3621f6 | Kills, pauses, partial and one-way partitions, three provider outages, empty and old disks, a revoked token, a crash of all nodes | 755,443 | 0 |
| 2b3621f6 | One node of each provider invents extents and forges shares; 80% of 60,000 records are deleted; a split, a key rotation, SIGTERM | 533,482 | 0 |
| 2b3621f6 | A rolling upgrade from 0ff9ab8, with a pause and a kill among mixed releases; a split, empty disks | 184,849 | 0 |
| 54e59d85 | An upgrade from 6c01109; kills, empty disks, a split | 183,604 | 0, after a correction of the checker |
| 54e59d85 | Pauses and kills during two splits | 109,169 | 0 |

In each run the checker rejected 20 of 20 doctored histories of each of 12 kinds. In the first, it also rejected four answers and two
504s that were put into outages. No disk held an id or plaintext, all shares had one size, and no two providers had a label in common.

- **A false alarm.** The fourth history first failed for 6,159 records. Release 0.1.0 has no batch path, and the client recorded that 404
  as the absence of each id. The same history passes without those 14,866 results.
- **A split that saw no fault.** That of the second run ended within 5 s, before its first kill. The fifth run was added for this reason.
- **`check-upgrade roll` failed on 2b3621f6.** A gateway of 0.2.0 answers `shards split` with 404, so the refusal did not name its cause; 2e6d080d
  fixes that. Two runs in which that step required only a refusal passed, and so did the unchanged script on 54e59d85. No request failed, at load
  averages of up to 129 on 32 cores. The 503s of earlier runs thus did not recur, and their cause remains unknown.

It did not cover statistical unlinkability, tail latency, erasure, PostgreSQL, full disks, revoked certificates, the audit log or power loss.

### Second reading of changes to tests

| Commit | Verdict |
| --- | --- |
| 96a2ea94, fcdc532a, fb7b30f2 | As strict |
| 9212cd57 | As strict. That a WAL page header split the control marker is a guess. |
| c2cd4cf7, 6022d9c8, a9ac7ebb, 6caf98e9, 9bccc550 | The old checks were wrong, but the exemptions were too wide. 00096769, 714270c7 and fd79002d narrow them. |
| 90883785, mutation 4 | Acceptable. 19 of 20 seeds fail by the added rule. Without it 4 fail, one of them as `MAKES_PROGRESS`. |
| 985c6cd8, 54e59d85 | The exemptions are justified, and the limits are unchanged. |
