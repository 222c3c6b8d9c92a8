# Fault tests of the oblivious engine on real clusters

**Problem.** The engine had met faults only in virtual time. A reader who wrote none of it compared its code with
[the guarantees](../docs/concepts/guarantees.md), and then checked recorded histories of real processes against them.

**Result.** No history had a lost write, a wrong or stale answer, a refused write that took effect, or a node that exited by itself.
[All 34 scenarios pass](#on-sixteen-cores), 31 of them in one run of CI's lists. The sections before that have the first runs, on starved cores and earlier code.

## Conditions

Every cluster had three gateways and **three nodes per provider, so no run used stripes**. Up to four clusters shared seven cores at the lowest priority with
the full test suite, at a load average of 200 to 670 on 32 cores. A gateway took up to a minute to start. So the runs show safety under extreme delays, and say little about speed.
No limit, timing, workload or seed was changed, and no failed run was repeated.

## The fault suite

`vadelma verify faults --seed=1 --records=400 --nodes-per-provider=3 --set engine=oblivious [--set pad_format=seed] [--postgresql]`

| Cluster | Passed | Failed |
| --- | --- | --- |
| Full pads; with backup and repair, before the warm successor | no-faults, paused-leader, isolated-leader, one-way-partitions, provider-outage, gateway-provider-cut, broken-gateway-link, old-disk-election, full-gateway-disks, connection-flood, cluster-restart | |
| Seeded pads; the same code | kill-replicas, pause-replicas, wiped-disks, rolled-back-disks, flipped-bits | torn-tails |
| Full pads, a PostgreSQL provider; with the warm successor | no-faults, paused-leader, provider-outage | |

Not run to their end, for lack of time: clock-jumps, every-disk-in-turn, full-provider-disks, two-wiped-disks, mixed, rolled-back-provider, one-way-connections,
lost-uncommitted-log, reopened-damaged-log, half-of-gateways-down, killed-zone and isolated-zone. shard-split could not pass, since splits were refused then.
rolled-back-provider is likely to fail because of the [open bug](bugs/N-provider-loss-stops-shard.md).

**torn-tails** failed `REDUNDANCY_RETURNS`: three extents lacked a piece after 180 s. Its 71,962 calls break no rule, except that the aborted run has no final read-back.
The likely cause is a rule of the engine together with the starved cores:

- A write leaves a column incomplete if its node is 750 ms late.
- While clients send requests, such an extent is repaired only after `node_replacement_seconds`, which is 60 s here.

The logs show repairs of one or two extents long after the fault, so new ones kept arising. Each scenario in which a provider node was killed took at least 42 s to regain
its redundancy, and most others took under 2 s. Before the repair existed, a new cluster without any fault never became fully redundant, because one array of its creation was incomplete.

## Overlapping faults

An independent load generator and checker used records, envelopes, FHIR, batch gets, exports, conditions and idempotency keys, with about 4,000 records of up to 5 MiB in two shards.
Up to three faults overlapped: kills, pauses, SIGTERM, cut and lossy links, outages of a provider, and in the second run empty disks.
The checker was adapted to ignore the stored `meta.lastUpdated`, and to parse an absolute `Location`.

| Run | Recorded results | Violations |
| --- | --- | --- |
| Seeded pads, before backup and repair, 180 s of faults | 36,994 | None |
| Full pads, with backup, repair and the warm successor, 200 s of faults | 33,739 | Not healthy within 120 s. For 107 of 4,050 records, the final fetch was refused, each with `overloaded`. |

In the second run every record was linearizable. The final export then returned all 107 records with the right bytes, and the cluster ended healthy. The cause of the
overload was not traced; two to three other clusters were using the same cores.

## The promises

| Promise | Outcome |
| --- | --- |
| Durable, linearizable, deleted stays deleted; refusals have no effect; at most once; ETags and idempotency keys | Held in every history |
| Nothing is answered during a provider's outage | Held, also for PostgreSQL |
| Service continues without one gateway and one node per provider, without one link, and after a leader is cut off from a provider | Held |
| `status`, `/readyz` and `safe-to-stop` agree with clients' results | Held in the scenarios that passed |
| Redundancy returns | Late; see torn-tails |
| After a provider loses every copy, its records can be overwritten | **Does not hold:** [N-provider-loss-stops-shard](bugs/N-provider-loss-stops-shard.md) |
| Unlinkability, erasure, `recover`, key rotation, drains, zones, full provider disks | Not checked here |

## Suspicions from reading

| Suspicion | Test in virtual time | Outcome |
| --- | --- | --- |
| A provider's total loss stops the shard | `ProviderLossTest` | Confirmed. The refusals say `overloaded`. |
| Large records starve small ones | Four stores, then four fetches, of 16 MiB beside 200 small operations/s, with the smallest cache | No refusal; the slowest small operation took 46 ms |
| A smaller cache stalls the shard until the window has shrunk | 50,000 records at 2,000 operations/s; the cache falls from 16 MiB to a third | No refusal; the slowest took 170 ms. The stall should grow with the window, and a full shard was not tried. |
| A large fetch restarts without end while its record is overwritten | 8 MiB, overwritten without pause | It was answered during the fourth overwrite, after 1.6 s. No deadline bounds it while blocks keep arriving. |
| A placeholder has no blocks, but `StoreQueue.enqueueStore` reads the first block of the replaced record | None | Unreachable while nothing proposes `ImportPlaceholder`. A converter or a split must handle it. |

## Each interface once

Medians of five requests over one HTTP/1.1 connection, in ms, on new clusters that ran side by side at a load average of about 400.
They show that each request works with the right bytes. They are no measure of either engine's speed.

| | Oblivious, full pads | Paged |
| --- | --- | --- |
| Store, fetch of 64 KiB | 104, 143 | 571, 67 |
| Store, fetch of 1 MiB | 313, 128 | 720, 88 |
| Store, fetch of 16 MiB | 8,696, 523 | 8,180, 3,676 |
| Batch get of 256 | 369 | 99 |
| Delete | 157 | 99 |
| `cluster start` of 15 nodes, once | 50,700 | 66,700 |

## The suite with the layouts of CI

`vadelma verify faults --seed=1 --records=400 --set engine=oblivious`, with full pads and 4+2 stripes on six nodes per provider, and three nodes for the zones. One cluster at a time had six cores,
which builds and unit tests shared, on a host that ran about 2.3 times slower than usual. A gateway took up to 37 s to start, which is most of each time below.
No limit, timing, workload or seed was changed. All runs had [timeouts that follow load](engine-timeouts.md).

| Run | Passed, with the seconds from the faults' end to full redundancy | Failed |
| --- | --- | --- |
| 1 | paused-leader 8, isolated-leader 4, provider-outage 32, torn-tails 78, wiped-disks 66, old-disk-election 44, full-provider-disks 10, cluster-restart 125, two-wiped-disks 54 | |
| 2, with damage recorded per extent | no-faults 5, kill-replicas 61, pause-replicas 14, one-way-partitions 4, clock-jumps 56, rolled-back-disks 57, flipped-bits 55, full-gateway-disks 35 | connection-flood |
| 3, the same code | every-disk-in-turn 3, mixed 36 | |
| 4, with reserved descriptors, workers and the comparison of gateways | rolled-back-provider 4, connection-flood 38, one-way-connections 2, lost-uncommitted-log 5, reopened-damaged-log 10 | |
| 5, the same code | | gateway-provider-cut |
| 6, the same code | killed-zone 66, isolated-zone 4 | |
| 7 and 8, the same code | | half-of-gateways-down, twice; so shard-split did not run |
| 9, the same code, with no other process on the cores | gateway-provider-cut 3, broken-gateway-link 2 | |

**connection-flood** halted the gateway with "Too many open files". Clients may take half of the descriptors, and the other half was assumed to cover everything else. Each replica and job thread of this engine has its own
connections to every node, so an idle gateway of this cluster held about 500 of 1,024. With three nodes per provider it had fitted. Those connections now have a reservation of their own.
Run 4 holds the scenarios that run 2 did not reach, so their random draws differ from those of CI's list.

**gateway-provider-cut** had 5 refusals among 134 calls, where 1% is allowed after 3 s. The cut leader handed over after 1.7 s, but its successor refused stores as `overloaded` for at least 3 s more.
Five test JVMs were using the same cores, and the cluster answered only 27 calls a second. The likely cause, which was not confirmed: a new leader acknowledges no store before it has written the pads of a log extent,
which are 19 MB with parity, and it writes two extents at once. Run 9 repeated it without a fix, so its pass does not close this.

**half-of-gateways-down** ended both times before any gateway was killed: a request of the suite to the first gateway had no response within 4 s, in the 10 s after the fourth gateway's partition had healed.
That gateway was then downloading checkpoints. The candidates are `/v1/cluster`, which waits for its status, and the suite's 400 concurrent HEAD requests. The cause is unknown, and the paged engine was not run for comparison.

The pause after a killed leader, and the times of a restart, of `recover` and of a repair, are not measured under load.

One of the simulation's fixed seeds failed `MAKES_PROGRESS` with the new timeouts on the old table of damaged slots, with slots that were lost for good. That was not traced, since the table was replaced for that kind of stall. The seed passes on the new one.

## On sixteen cores

CI's three classes ran once on 403e73c4 with `VADELMA_DEFAULT_ENGINE=oblivious`: seed 1, 400 records, and 4+2 stripes except for the zones. Other tests shared the cores for the first five minutes.
No limit, timing, workload or seed was changed. The earlier failures on six cores did not recur, and remain untraced.

| Class | Wall; CPU seconds | Passed, with the seconds from the faults' end to full redundancy | Failed |
| --- | --- | --- | --- |
| `FaultSuiteTest` | 505; 3,064 | killed-zone 37, isolated-zone 1, gateway-provider-cut 0, broken-gateway-link 2, half-of-gateways-down 10, paused-leader 1, isolated-leader 2, provider-outage 6, torn-tails 15, wiped-disks 20, old-disk-election 9, full-provider-disks 2, cluster-restart 27, two-wiped-disks 13 | |
| `LongScenariosTest` | 193; 1,393 | every-disk-in-turn 1, mixed 5 | |
| `RemainingScenariosTest` | 614; 4,038 | no-faults 2, kill-replicas 18, pause-replicas 1, one-way-partitions 0, clock-jumps 15, rolled-back-disks 14, flipped-bits 14, full-gateway-disks 10, connection-flood 9, rolled-back-provider 2, one-way-connections 0, lost-uncommitted-log 4, reopened-damaged-log 3, slow-gateway-disk 0, throttled-gateway 0 | lossy-provider-path, which ended the run |
| The rest, after the change below, on eight cores | 252 | lossy-provider-path 1, dropped-large-puts 0, shard-split 1 | |

**lossy-provider-path** failed `LEADERSHIP_RETURNS`, whose limit is 180 s. The four scenarios of slow gateways had never run in series, and all slowed the same gateway.
Its [hold-down](slow-gateways.md) grows by design: the shard came back after about 25 s and 70 s, and the third is 320 s.

| Option | Chosen |
| --- | --- |
| A shorter hold-down, or none that grows | No. It is what keeps an intermittent fault from moving a shard back and forth. |
| A longer limit | No. It would weaken the first two scenarios. |
| **The last two scenarios slow another gateway** | Yes. Each gateway then has two handovers, as in the earlier runs of pairs. |

The four have not run in series since that change.
