# Bugs that the fault suites found

Seeds refer to the simulation at the time; any change to the engine changes what a seed does.

## In the product

| Bug | Effect | Found by | Fix |
| --- | --- | --- | --- |
| A spare node became a replica as soon as any source had answered its repair, even one that lagged. | **Data loss without any disk fault.** A share on A and B was missing on C. A and B were replaced in turn while they were down, each by a copy of C, and the record stayed unreadable. | Simulation, 1 of 600 seeds, as a failed read-back | The leader lists the spare's labels and names it only if it holds every committed share. The new invariant `REPLACEMENT_KEEPS_COPIES` fails at the first bad replacement, not the second. |
| Repair compared copies by their share counts. Shares of failed rounds can hide a gap. | A committed share stayed at two copies for good, while the status showed no backlog. | Simulation, 1 of 1,300 seeds, `REDUNDANCY_RETURNS` | Listings carry a digest of the labels. |
| A round in flight committed its slots after the extent's pads had been dropped. | After a provider lost all its disks, the directory listed lost pads as usable. A later leader could have built an acknowledged, unreadable page on one. | Simulation, 1 of 10,000 seeds, `REDUNDANCY_RETURNS` | Such a round counts as failed and is written again. |
| An orphan's deletion was decided at the listing and sent after the backup. In between, repair could make that node a replica again. | A current replica was deleted, which left two copies until the next repair. | Simulation, 2 of 40,000 seeds, `NO_DELETE_WHILE_REFERENCED` | The decision is checked again when the request leaves. |

All four concern repair, and only the first showed to a client. The others were found by checks that
read the nodes' disks and traffic and do not trust the status. The fault suite on real processes
found none of them.

## In the first write-ahead log

None of these was released, and a few hundred seeds had passed with all of them. [write-ahead-log.md](write-ahead-log.md#the-write-ahead-log-under-congestion-and-faults) has the
options and numbers.

| Bug | Effect | Found by | Fix |
| --- | --- | --- | --- |
| Log extents use up slot numbers while no flush takes a pad, and old pads were purged only after a fault or a fence. | After 2^19 log extents, which hours of overwrites open, a page's distance to its pad overflows 31 bits. | Review; `WriteAheadLogBoundsTest` ends with an exception without the fix | Pads expire as the numbers advance. |
| A log batch awaits one reply from each pad provider. | A store was acknowledged on pads that an emptied provider had lost. | The author; `WriteAheadLogFaultTest` | A node's restart drops the log pads at its provider. |
| Log extents took turns in the order in which their pads became durable. | A provider that delays pads closes most of the log. | Review; `WriteAheadLogFaultTest` | A cap on each provider's excess pages |
| Only incomplete copies made a log extent degraded. | With two of its three closing nodes down, it was not flushed. | Review | Unreachable copies count too. |
| A closed log extent kept its unused pads. | A quarantine kept its seed beyond the erasure deadline. | Review | Closing erases them. |
| A deferred share kept its page in the refill window for up to 2 s. | A window of 4,500 pages with a longest delay of 800 | A trace of the window | Deferred shares also age by the pool's clock. |
| Extents were released during a refill. | The refill could skip dead pages. | Review | Releases wait for it. |
| Stalled batches and slow reads were repeated on a congested link, and log pads ignored the write window. | A goodput of 0 stores/s | `FailoverTest` | Both wait for a reply to a later request, and pads share the window. |
| Stalled log pads waited for their timeout. | Two paused nodes delayed stores by up to 900 ms although a spare existed. | `ProviderFaultTest` with other seeds and seven nodes | Such an extent is given up. |
| The space budget left out the pool's backlog. | Reads filled the disks, in 3 of 5 seeds. | `DiskSpaceTest` | The budget counts it. |

## Found by an independent client

| Bug | Effect | Found by | Fix |
| --- | --- | --- | --- |
| Store A was superseded by store S, whose idempotency key was still unused. A failing conditional store between them had the same key and saved its 412 under it, so S got 422. | **An acknowledged store was lost.** A got 200 and was never written. | Reading `WriteApplier`; then 7 records in 128,868 recorded calls | An unwritten store with its successor's key is rejected, and so written. |
| A paused leader woke after it was deposed, listed a node, and took its successor's extents for proof of a lost directory. | On a healthy cluster, clients and the log were told to run `vadelma recover`. | 9 answers in two recorded runs; then 46 of 150 seeds, with the new invariant `NO_FALSE_RECOVERY_REQUEST` | The leader stops at once, but asks for a recovery only after it has committed another entry. |

The suites missed both: their workload never reuses a key for another request, and they accepted
any cause of a refusal. `DirectoryTest` now holds the first.

## Pads after a takeover

`PADS_SURVIVE_A_LOSS` failed in 1 of 300 seeds. A new leader counted a node towards a pad's quorum because it answered probes, 29 ms before
its listing showed that it lacked the extent. Another node was down. Only listed nodes now count.

## An idle shard's space

`SPACE_IS_BOUNDED` failed in 1 of 40,000 seeds, with 1,219 stored pages against a limit of 1,176. The
pages had piled up behind one referenced extent during a series of outages, and the load ended before
it was released. The count stayed flat while the shard was idle, and fell to 350 within half a second
of new load. So space is bounded, but an idle shard kept such a surplus.
[full-disks.md](full-disks.md) has the fix. That seed was not replayed, since the engine had changed.

## Pads on a node that has just returned

A node counted towards a pad's quorum from its first reply, before its listing showed what it had missed or lost. With a second node
down, a flush could build a page on a pad that would not survive one more loss. `PADS_SURVIVE_A_LOSS` found it in 1 of 300 seeds, after
an unrelated change had altered the random choices. An earlier failure of that invariant had been blamed on
[a change to the scheduling](shard-thread-cost.md#tried-slicing-a-backlog), and was not traced. Now only verified nodes count; `PadQuorumTest` fails without that.

A long run found a second case, in seed 219885. A lost put does not make a node with suspended writes unreachable, so such a node counted
after its crash until another request failed. Now a node does not count from a lost request to its next reply.

Seeds 211445 and 224454 of that run were false alarms of `SHARES_DURABLE_BEFORE_PROPOSAL`. A deposed leader proposed a batch after its successor had
replaced two nodes of the extent, and the checker counted the pieces on the new nodes. For a deposed leader it now counts those on the nodes with which
the extent was opened. A first version did so for every leader, which a second reading found weaker than needed.

## An erasure that stayed in the page cache

`OLD_SHARES_ARE_ERASED` failed in seed 636724 on ab193ab6. A node's process crashed after it had zeroed deleted shares and before it synced them. The next
start saw zeros, and synced only each stream's newest segment. Linux would write them within a minute, but not if the file were unlinked first.
A start now syncs every segment.

## Backup batches of an idle shard

`WRITES_STOP` failed in 1 of 7,000 seeds (204869 on a3942a29). Repairs to a lying node kept failing, and each
ended with a barrier ticket. The backup took every ticket for a request, so it sent a batch to all four providers
at most 30 s after the last. The batches were too small to spend the idle budget within an hour. Now repair
takes a maintenance ticket, which causes no batch. In `RejectedWritesTest`, failed repairs caused 11 batches
in a minute, and now cause at most the one that is due every 256 log entries.

Deletions of orphans and of old backups still cause a batch, which only the idle budget limits. With a maintenance ticket for
them too, the idle shard of `BackupTest` kept three extents of fallback pads where the test expects two, so that was dropped.

## A torn fallback batch blocked a recovery

`RECOVERY_KEEPS_DELETES` failed in 1 of 27,600 seeds (641214 on ab193ab6). After crashes during syncs, one node held the second page of a
fallback batch, but not the first. The restorer requested only the first page, found none, and classified the extent as under
an unknown key. It ignores such an extent on a single node, unless a peer does not answer. A lying peer rejected its gets, so the recovery
reported damage although nothing was lost. A stopped peer had the same effect.

The restorer now lists the labels of such an extent. A copy that has a label of a known generation, but no first page, is torn. A node cannot
forge that label. `BackupTest` fails without the fix, and checks that the same share under an unknown key is still reported.

## Failed full backups stayed on disk

`DISK_USE_IS_BOUNDED` failed in seeds 702404 and 717723. Three lying nodes of one provider failed nearly every full backup, and each was retried
after 0.5 s. Only a complete full backup made earlier ones garbage, so the failed ones took about 4,200 of a healthy node's 12,500 pages.
A leader now deletes its own failed full backups at the next listing. `BackupTest` fails without that.
Log segments, and the incomplete full backups of earlier leaders, still stay until a full backup completes.

## In the tests

| Bug | Effect | Fix |
| --- | --- | --- |
| The workload took an ETag from a 304 and sent it in `If-Match`. If the store's outcome was unknown and its body never fetched, the checker could not tell whose ETag it was. | A false `LINEARIZABLE` in 2 of 40,000 seeds. In both, the log showed that the ETag belonged to such a store. | Conditions use only ETags that came with a body. No rule changed. |
| `REPLACEMENT_KEEPS_COPIES` looked up an extent that the same log entry had released. | A crash of the checker | It skips released extents. |
| `pauseNode` returned when `kill` did. SIGSTOP wakes only a JVM's main thread, and the others run until that one is scheduled. | `AvailabilityTest` once got 200 from a cluster with a paused provider. With the nodes' main threads at nice 19 on a busy core, 11 of 15 fetches got 200, each sent after a thread was seen running. Disk images could also be copied during a write. | A pause waits until /proc shows every thread stopped, for PostgreSQL too: 0 of 15. `NodeProcessTest` fails without the wait. The fault suite now also checks the first 500 ms of an outage. |
| The checks of the refill window allowed for no lost get. | False alarms in 2 of 1,000 seeds: a window of 994 pages that was 28 a tenth of a second later, and a page that was read three times without any get. | The bound is checked 2 s later. A page is excused only if three of its holders were silent at each provider. |
| An entry's delay began when its page arrived, so the pages retired during a late read did not count. | Seed 4712 on 0905b8a, the one failure in 10,000: an idle shard kept a window of 616 pages. | Entries that keep the window above twice the longest delay are flushed at once. |
| `PADS_SURVIVE_A_LOSS` excused undetected corruption of an acknowledged piece, but not of a repaired one. | A false alarm in 1 of 400 seeds. A trace showed the piece intact until the injected bit flips. | A piece counts if a scan of the disk found it directly before the bit flips, and no wipe or rollback has removed it. A first version counted every piece on a disk that was corrupted after the put, even one that the node never held. Asking the node for its labels failed, since that reply is asynchronous, and so did recording the listings that leaders received. |
| `PADS_SURVIVE_A_LOSS` looked for a repaired piece on a disk that the scenario had wiped 18 ms earlier, with its whole provider. | A false alarm in seed 702135 on ab193ab6. | A piece counts if that fault removed it after the page was sent. |
| "No label is read in two rounds" took every retry without a failed get for a second read. A share whose nodes are unreachable fails without any get. | Two real clusters on four cores failed with 20 and 52 labels. Pausing nodes reproduced it with 1,408, and all were retries. | A retry after such a failure allows no label another get, so the providers' logs decide. The paused run passes, and a build that retries one finished read in 1,000 fails with 87 and 200 labels. |
| `LOG_IS_BOUNDED` allowed for a lost get directly after the faults, but not for a lost put. | False alarms in seeds 214551, 220375 and 224834 on a3942a29, and in 226259, where the window had shrunk but its extents were not yet released. The check came 1.1 s after the faults, around the timeout of a lost flush, which is 1.2 s. Windows of 597 to 772 pages were 13 to 49 a tenth of a second later. The first guess, a spent budget for rewrites, was wrong. | Until 0.2 s after such a put's timeout, the first check also allows the pages retired since it was sent, if the current leader sent it and never proposed its flush. Consecutive lost flushes count from the first. A first version let any lost put excuse a window of any size. The same bound must hold 3 s after the faults. |
| `LOG_IS_BOUNDED` was checked once the refill had requested its last log page, but releases wait for the refill's end. | False alarms in seeds 710165 and 725326 on ab193ab6. With the simulation's chunks of 4 pages and a wiped provider, the refills took over 10 s. In the first seed, 1,312 log slots were 256 a quarter of a second later. | While a refill starts a chunk every second, the bound excludes only the extents that await their release. The whole bound must hold 1 s after the last chunk starts, and after 20 s at the latest. |
| `NO_PROVIDER_CLOSES_MOST_OF_THE_LOG` counted write probes, which use the stream of the rejected put, as log pages. | A false alarm in 1 of 7,000 seeds (204556 on a3942a29): of one provider's 971 pages, 811 were probes and 160 were shares. | The checker skips probes. Its limit is unchanged. |
| The shard-split scenario started its split with the load's timeout of 4 s. | A timeout, although nothing promises that limit. Why the call took longer is unknown. | One attempt with the command line's timeout of 10 s. A first version also retried, which would have hidden a 503. |
| `ClusterGrowthTest` allowed no repeated label, but gateways that back up one version of a document at the same time write the same labels. | A false alarm of the leakage checks | It drops only a node's repeated puts of such a label. The request logs hold no share bytes, so it does not compare those. Earlier versions also dropped first puts and other operations. |

## Wrong guesses

- A gateway died right after SIGCONT, and Ratis's pause monitor was the suspect. The cause was the
  shell that had started the suite: when it exited, the kernel sent SIGHUP to the orphaned process
  group because it had a stopped member. Start background runs with `setsid`.
