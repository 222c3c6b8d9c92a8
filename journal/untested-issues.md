# Open issues without a test

[KNOWN-ISSUES.md](../KNOWN-ISSUES.md) lists those that have one.

## Could lose data or answer wrongly

These are known from reading the code, and none was reproduced.

- After consecutive lost writes beyond a segment's first 2 MiB, a stale chunk header can hide current chunks. Repair restores them.
- An `import` that is killed and repeated without `--checkpoint` can exit with 0 while a write of the first run is still valid for 25 s. That write could replace one of a following import.
- A later, separate `import` can replace a resource that a Bundle's `POST` created under an id that is no UUID.

## The oblivious engine

These are known from reading, or from the simulation's counts:

- The size of a job's log entry can show in the backup that its evicted blocks lack more than two slots on average.
- Two of six saturated windows on one machine had [0.016 and 0.04% of errors](one-machine-steady-state.md), whose cause was not recorded.
- [At full size](time-table-full-size-2.md#what-stands-in-the-way), `disk_full` still came with 63% of the space used, and the repair of a lost node waited 1 to 5 minutes behind a small one.
  After a leader was killed at 210,000/s, a third of its shard's requests failed for the remaining 55 s of the run.
- Each replica keeps [four connections to every node](time-table-full-size-2.md#160-shards), so a gateway with many replicas can halt at its limit of open files. With that many shards, the load generator repeats refused stores without a pause.
- On a full store that has been overwritten, [deletes may not end `disk_full`](acceptance-on-oblivious-engine.md#a-full-provider), since nodes do not report dead bytes as spare. Adding capacity does.
  For the same reason, small nodes that are under half full [can refuse growth](deleting-the-paged-engine.md#whole-runs).
- A spare log extent can [lack a piece with no backlog](deleting-the-paged-engine.md#an-extent-that-no-repair-selected), until its first batch. That failed the acceptance `RepairTest` once.
- [Independent readings](reviews-of-the-oblivious-engine.md#open-and-without-tests) found five more leaks. [The leader](engine-leader.md#open) has three more.

These failed on starved cores, and were not traced: the fault scenarios half-of-gateways-down (twice), gateway-provider-cut (once in two runs) and slow-gateway-disk, `ClusterGrowthTest`,
and large attachments beside another credential's stores. The three scenarios [passed on sixteen cores](engine-fault-tests.md#on-sixteen-cores).

## Only with data or nodes of 0.3.0

- Gateways of 0.3.0 check no write deadline, name no voters in their votes, complete no interrupted membership change, and adopt no announced term. A starting member can then wait for a silent gateway until they restart.
- A node of 0.3.0 can copy a forged share in a repair. PostgreSQL shares of 0.3.0 that lose their count rows need the operator's SQL.
- A gateway that 0.3.0 recovered from an old bundle with `.ballot` files exits with 2 at the upgrade if the changes since that bundle cancel out. Its files equal [damaged ones](bugs/N-document-damaged-before-upgrade.md), and `upgrade check` does not see them. The message has the remedy.
- A PostgreSQL member that [gets a removed member's id](bugs/N-member-name-reuse.md) may be refused for that member's `database_id`.
- A split that the command of 0.3.0 started during an upgrade drops its old copies only once the child's leader runs 0.4.0.

## Linking

- Entries that are requested together share a delay, so a provider that identifies one's flush narrows down the others'. No attack in the suite models that.

## Outages and wrong reports

A tester saw these:

- Six administrators who changed credentials through the API at once got 504 for 233 of 314 changes. Six commands at once all succeeded.
- An export with an id prefix spends its credential's rate limit on all records of the cluster, since only a page shows its id.
- `import` rejects two concatenated JSON documents that each have a byte order mark. A Bundle without entries stores nothing, and exits with 0.
- `put` exits with 5 instead of 2 for an invalid `--media-type` or an empty `--idempotency-key`. `get --output -` writes a file named `-`.
- Of two simultaneous `reset-admin` runs, one exits with 1 after 2 s, but says that it waited 20 s.
- `recovery-copy check` misses equal damage to every bundle's fingerprint in a cluster that 0.3.0 created.

These are known from reading:

- A node that takes the name of a node whose removal its directory missed starts with a certificate that `membership apply` then revokes.
- `recover` may exit with 0 and restore nothing for a shard if it is not run for that shard's preferred leader. The manual says to run it for every gateway.
- `recovery-copy check` does not check the provider nodes' bundles or `authority/credentials.json`. During a change of passphrase, its result may depend on the gateway that answers.

## Seen and never traced

On the paged engine of 0.5.0:

- broken-gateway-link failed `LEADERS_ARE_STABLE` once, beside the other tests. Six seconds after the cut, all calls paused for 1.6 s, and the third gateway was elected.
  While one follower is cut off, any silence of 0.8 s between the other two causes an election. No log names the cause of the pause.

On 0.4.0:

- With 16 clusters on 32 cores, stores of 4 MiB took 30 s, and [a split](bugs/A07-stalled-splits.md) behind them did not finish until they stopped. Without that load, it finished within 30 s.
- On saturated cores, twenty stores of 1 MiB took 70 s just after the upgrade of a cluster with a provider of 127 MiB; a new cluster took 6 s.
- After a rolling upgrade and restarts, a split under load was unfinished after 60 s; a new cluster took 12 s.
- On starved cores, small requests took over 10 s, stores of 16 MiB outlasted the client's timeout, and several acceptance tests failed.
- On starved cores, one of ten handovers refused five stores with `overloaded`. Release 0.3.0 refused none beside it, and both had waits of about 6 s.
- On starved cores, 65 of 148,000 requests of a rolling upgrade from 0.3.0 were refused despite retries. On eight cores of its own, the same upgrade refused none.
- The control of the write-order sweep missed its limit in two of three runs on real clusters.
- Without a fault, a few deletes ended in 504 during replacements of a provider that was low on space, and during a split with large stores on saturated cores.
- One of 15 PostgreSQL failovers left the cluster unhealthy for over 120 s.
- On saturated cores, 25 of 2,355 requests failed around a gateway's SIGTERM. That count includes the load's own disconnects.

On 0.3.0:

- Rolling upgrades gave 13 refusals to clients that retry, and in another run 5 calls gave up. An upgrade to 0.4.0 on starved cores gave one refusal and one unknown outcome.
- A leader that was cut off from a provider handed over after 4.6 s; the promise is 3 s.
- Waits of 13 to 17 s followed a gateway's return and the loss of provider machines, and 24 Raft groups once stalled for 90 s.
- On starved cores, leadership flapped.
- One of eight failed simulation seeds has no recorded cause.
