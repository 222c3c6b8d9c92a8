# Open issues without a test

[The README](../README.md#known-issues) lists those that have one.

## Could lose data or answer wrongly

These are known from reading the code, unless a line says otherwise.

- A recovery with `--accept-empty-shard` that can read no backup does not know the terms of earlier recoveries, so a disk from between them can win.
- After a lost write, a stale chunk header hides the current chunks within its length. Repair restores them.
- A gateway that restarts before it can record two PostgreSQL standbys with one name forgets them.
- `membership apply` may give a node the id of a removed one with its name, after an interrupted removal or from an old directory.

## Only with data or nodes of 0.3.0

- Gateways of 0.3.0 check no write deadline, name no voters in their votes, complete no interrupted membership change, and adopt no announced term. A starting member can then wait for a silent gateway until they restart.
- A node of 0.3.0 can copy a forged share in a repair. PostgreSQL shares of 0.3.0 that lose their count rows need the operator's SQL.
- A split that a gateway of 0.3.0 accepted drops its old copies only once the child's leader runs 0.4.0.

## Linking

- Entries that are requested together share a delay, so a provider that identifies one's flush narrows down the others'. No attack in the suite models that.

## Outages and wrong reports

The manual states these as limits.

- Five replicas wait for a dead gateway if another has an empty disk and the rest restart.
- A lost gateway cannot be drained while a new child shard names it as a member and has no leader.
- `recover` tries every pad for each fallback batch. After 170 s of failing full backups, a tester measured 76 s for 2,663 records.
- With a path to a provider that carries no put, a handover takes up to 20 s instead of 3 s.
- A split checks a PostgreSQL member's space only if it has `capacity_mib`.
- One record with an unknown outcome stops `restore`'s repeated recreations, with exit code 6.
- `status` and `safe-to-stop` count an unreadable copy of the credentials for up to a minute. `vadelma_unavailable_shards` counts a started child that has no leader and no records yet.
- A relayed call has 10 s for the relay's own link, so a change of the largest credentials can give 503 there.

These are not in the manual:

- A stopped, drained gateway blocks `keys retire` until it is removed.
- The space check of a drain counts an unreachable node's present bytes as 0. If the layout narrows, it may refuse a drain that fits on unequal machines.
- One unreadable record that a split's parent retains stops `erased_before`, and the warning blames a split or an upgrade.

## Seen and never traced

On 0.4.0:

- After a rolling upgrade and restarts, a split under load was unfinished after 60 s; a new cluster took 12 s.
- On starved cores, small requests took over 10 s, stores of 16 MiB outlasted the client's timeout, and several acceptance tests failed.
- On starved cores, one of ten handovers refused five stores with `overloaded`. Release 0.3.0 refused none beside it, and both had waits of about 6 s.
- On starved cores, 65 of 148,000 requests of a rolling upgrade from 0.3.0 were refused despite retries.
- The control of the write-order sweep missed its limit in two of three runs on real clusters.
- Without a fault, a few deletes ended in 504 during replacements of a provider that was low on space, and during a split with large stores on saturated cores.
- One of 15 PostgreSQL failovers left the cluster unhealthy for over 120 s.
- `BackupTest.statusCountsALostBackupCopy` failed in 2 of 120 runs while its fixture was unseeded.

On 0.3.0:

- Rolling upgrades gave 13 refusals to clients that retry, and in another run 5 calls gave up. An upgrade to 0.4.0 on starved cores gave one refusal and one unknown outcome.
- A leader that was cut off from a provider handed over after 4.6 s; the promise is 3 s.
- Waits of 13 to 17 s followed a gateway's return and the loss of provider machines, and 24 Raft groups once stalled for 90 s.
- On starved cores, leadership flapped.
- One of eight failed simulation seeds has no recorded cause.
