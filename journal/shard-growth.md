# Growing beyond the initial number of shards

## Problem

A record's shard is its routing hash modulo `shards`, which `init` fixes. Gateways beyond that number lead nothing. A cluster
that starts with 3 gateways and the default of 3 shards can never use 16, and its shards grow past the 3.75 million records
that one thread is sized for.

Three facts shape any answer. Labels, page keys and extent owners derive from the shard number. A page mixes records of all
hashes. And a page may be read only once, so two leaders cannot share it.

## Options

Only the last one was built. The other verdicts are reasoned, not measured.

| Option | Verdict |
| --- | --- |
| Set `shards = 16` at `init`, on 3 gateways | Each shard pays the floor of every round and has its own pad pool and backup, and fewer requests in a round hide each other less. It does not help an existing cluster. |
| An encrypted export into a new cluster | It needs a write outage and twice the space, and changes every ETag. |
| Fork the directory, and let both halves share the old extents | Instant, and rejected. Both halves would read the same page, which breaks "read once" and shows which pages are live. Both would draw the same unused pads. Release, repair and recovery would need agreement between two Raft groups. |
| Stop writes to one hash partition at a time, and move it | Each partition has a write outage as long as its copy, and ownership changes hundreds of times. |
| Freeze a hash class in the parent, serve it from an empty child, and let the sweep move it | The first design, dropped before any code. The child must read through to its parent, carry a base version in each write and keep tombstones. It changes the shuffle pool, the sweep, the fetch path and the write applier. An unavailable parent or child degrades the other for the whole move, and fragments of one record arrive hours apart. Its advantage is that it reads each page once, with no cover. |
| **Copy a hash class with ordinary fetches and stores while the parent serves it, then cut over** | Chosen. One shard decides each request alone, a failed child costs clients nothing before the cutover, and providers see the rounds, cover and delays of client traffic. |

The first design rejected fetching because it "reads exactly the live pages, in an order that follows the hash". That was a wrong
guess in part: the hash is keyed, and a fetch has the cover and the decoy of any miss. The order would still repeat in an export, so the
scan starts at a random slice and shuffles each one.

## Design

A *handover* moves the hashes that equal `r` modulo `m` from a parent to a new child. The parent's leader runs its handovers one at a
time, with no coordinator. The shard map only says which handovers are planned; the two directories decide who serves.

| Step | Commit | Effect |
| --- | --- | --- |
| 1. Open | | The child's leader issues a session, and ends all earlier ones. The parent revokes any earlier freeze. |
| 2. Copy | Child: ordinary stores with the parent's version, deletes, `ImportResult` | The parent compares the two directories in slices of about 512 records, and copies what differs and what clients change. Then it copies the results of idempotency keys. |
| 3. Drain | | The parent refuses new writes of the class, and copies the rest. After 1 s it accepts them again, and retries 5 s later. |
| 4. Freeze | Parent: `FROZEN` | The parent refuses the class. |
| 5. Activate | Child: `ActivateShard`, once the freeze is backed up | The child serves the class. |
| 6. Drop | Parent: `DROPPING`, once the activation is backed up; deletes; `FINISHED` | The sweep frees the parent's space as after any deletes. |

Sessions and the set of changed tags are only in the leaders' memory. After a change of either leader or a recovery, step 1 starts again,
and the comparison finds what is missing. So the copy needs no durable progress, and no order between the two backups.

## Hazards

| Hazard | Rule |
| --- | --- |
| A recovery restores a parent from before its freeze, or a child from before its activation | Steps 5 and 6 wait for the backup. |
| A deposed parent activates the child after its successor revoked the freeze | An attempt commits its own freeze after it opened its session, and a freeze is revoked only after a newer session is open. |
| A delayed request overwrites its own retry | Each timeout raises the session's generation, and the child rejects lower ones. It runs one write of a tag at a time. |
| A proposed write cannot be refused | The leader drains accepted writes before it proposes the freeze, so the directory never rejects one. |
| A retried write is applied in both shards | The child gets the saved results. A key does not name its record, so it gets all of them. |
| A retried copy puts one version into the child's shuffle pool twice | The pool takes a version again beside its dead entries. At first it indexed an entry once, so the child had to refuse the retry until they were gone. |
| The child fails, and only it can end a freeze | It must commit a log entry during the drain. If it fails after that, its class is unavailable until it returns, as it would be a moment later. |
| A record's page is quarantined | Its copy is retried and counted in the status. The cutover waits until it is readable, overwritten or deleted. |
| An export lists a record twice or never | A shard lists only what it owns, and names the children that own the rest. The first version refused exports for the whole split. |
| A recovery finds no backup of a new child | It is restored empty if its parent's intact backup has no freeze of its class. `--accept-empty-shard` would also have covered shards with records. |
| A recovery with damage loses a child's activation, and its parent has finished | A child also serves once the map is settled. Found by reading: the class would have been refused for ever. |
| A recovery has an old shard map | It fails if a restored directory names a child that the map lacks. |
| Every gateway loses its map, and the operator splits again | A child does not know its class, so an old one would report itself active, and the parent would drop records without a copy. A split is refused while a gateway stores a shard that its map lacks. Found in an independent review. |
| A gateway starts with an old map and a child's log | It reports that log as unknown, not empty, so that no peer sets its vote threshold without it. Found in the same review. |
| A gateway of release 0.2.0 reads a snapshot | A shard writes the new snapshot version only once a split has changed it. |

## Cost

These figures are computed. At most 64 copies of the scan are in progress. If a fetch and a store take 60 ms together, that is about 1,000
records a second, or 50 minutes for a parent of 3.75 million records that is split by 5. Each copy costs the parent a cache miss and the child
a store. Until the cutover, each write of the class is also made in the child. The drop scans one slice in 50 ms, which is 6 minutes for each child of such a parent.

## Checks

`SplitSimulationTest` runs four shards and three handovers, one of them from a child, under the checkers of a single shard and the history
checker. It injects a fault after each committed step, or recovers a random subset of the shards at one step. A child that ignores each kind of request, and
an activation without a freeze, each violate the expected rule. Each simulated shard has its own provider nodes.

175 seeds passed: 15 without faults, 80 with faults and 80 with a recovery. `SplitAvailabilityTest` splits 2,000 records with an 8 s outage of
the child, which refuses no request. It first failed, because its clients asked a child that had no leader yet: a router must ask the parent first,
as the gateway's does. The split was then reverted (ffc14e21) until it had run on real processes.

These runs shared 32 cores with other work, at load averages of 100 to 240, so their times are only upper bounds.

| Run | Result |
| --- | --- |
| `ShardSplitTest`: 1, 2 and 4 shards, exports during the split, and recoveries | Passed |
| `shard-split`, seed 1: 3 to 9 shards while each of 4 gateways is killed | Passed; 1,586 of 7,698 calls refused or unknown, with no retries and a gateway down most of the time |
| `ClusterGrowthTest -Dgrowth.gatewayCount=16 -Dgrowth.recordCount=20000` | Passed; the split took 102 s, and none of its 9,100 calls failed. An earlier run had 3 of 9,111. |
| `check-upgrade roll` from 0.2.0 | A mixed cluster refused the split both times. The run then failed on 13 refused requests during the roll, before its own split. |
| A cluster of 0.2.0, upgraded with all gateways stopped, then split from 3 to 5 shards without load | All 5,000 records read back. |
| `SplitLeakageTest`: the child's write that follows a known read of the parent | The flush is named for 0.051 of 2,979 records, with 48 flushes; the log batch, as the control, for 0.558 |

What failed on the way:

- Adding 13 gateways never finished, before any split. A gateway left a group that it was still joining, because the next gateway had changed
  the placement, and [Ratis never timed it out](raft-library.md). The change now fails after 30 s and is planned again.
- 1,084 requests were not sorted by label. The membership of 16 gateways needs several blocks, and its backup sent them in block order. It sorts them now.
- 14 labels were written twice. Gateways that back up one version of a document at the same time write identical copies, by design. The
  growth test leaves those puts out, and then finds none among 1.8 million labels.
- `shard-split` first timed out on its own request to start the split, which used the load's client: 4 s and no retry. It now uses the command line's settings.

## Not done

- A split of a full shard, and the statistical leakage suite with clients active during one.
- Mutations that remove the two waits for the backup and the generation check. No test is known to fail without them.
- Metrics that count a split's operations apart from clients'.
