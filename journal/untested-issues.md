# Open issues without a test

[The README](../README.md#known-issues) lists those that have one.

## Could lose data or answer wrongly

These are known from reading the code, unless a line says otherwise.

- A gateway with an old membership is refused only once a change of the voters is committed. Two such changes in a row that both end in 504 are not covered.
- A proxied conditional write's deadline starts after its upload, so a first copy that is delayed by over ten minutes can apply after a 412.
- A recovery from a backup without log entries does not know the terms of earlier recoveries, so a disk from between them can win.

## Only with data or nodes of 0.3.0

- Gateways of 0.3.0 check no write deadline, name no voters in their votes, and adopt no announced term. A starting member can then wait for a silent gateway until they restart.
- On a backup that 0.3.0 wrote, an old directory passes if one provider has rolled back too, and a torn last batch waits for two silent nodes. Both end once a leader of 0.4.0 has served.
- A node of 0.3.0 can copy a forged share in a repair. PostgreSQL shares of 0.3.0 that lose their count rows need the operator's SQL.
- A split that a gateway of 0.3.0 accepted drops its old copies only once the child's leader runs 0.4.0.

## Security and erasure

- `erased_before` does not cover a data-only load into existing PostgreSQL tables. It may pass a deleted record that a parent shard keeps for a placeholder.
- A split's cover traffic pauses while the copies of clients' changes have a backlog.
- Any failed answer of a peer counts as the announcement of an audit start.

## Outages and wrong reports

- Five replicas wait for a dead gateway if another has an empty disk and the rest restart.
- A lost gateway cannot be drained while a new child shard names it as a member and has no leader.
- `status` reports writes that failing full backups block only as a backup extent that lacks a copy.
- `recover` tries every pad for each fallback batch. After 170 s of failing full backups, a tester measured 76 s for 2,663 records.
- A leader keeps its shard if its path to a provider carries a log batch but no flush. With a path that carries no put, the handover takes up to 20 s instead of 3 s.
- A split checks a PostgreSQL member's space only if it has `capacity_mib`.
- Data extents are not swept while leaders change faster than they refill, unless space is low. While full backups keep failing, each change of leader adds about 1.5 s of backed-up log.
- One record with an unknown outcome stops `restore`'s repeated recreations, with exit code 6.
- `status` and `safe-to-stop` count an outdated copy of the credentials at a provider. It is replaced within a minute.
- A relayed call has 10 s for the relay's own link, so a change of the largest credentials can give 503 there.

## Seen and never traced

On 0.4.0:

- After a rolling upgrade and restarts, a split under load was unfinished after 60 s; a new cluster took 12 s.
- On starved cores, small requests took over 10 s, stores of 16 MiB outlasted the client's timeout, and several acceptance tests failed.
- On starved cores, one of ten handovers refused five stores with `overloaded`. Release 0.3.0 refused none beside it, and both had waits of about 6 s.
- During replacements of a provider that was low on space, one to seven deletes ended in 504 without a fault.
- `BackupTest.statusCountsALostBackupCopy` failed in 2 of 120 runs while its fixture was unseeded.

On 0.3.0:

- Rolling upgrades gave 13 refusals to clients that retry, and in another run 5 calls gave up. An upgrade to 0.4.0 on starved cores gave one refusal and one unknown outcome.
- A leader that was cut off from a provider handed over after 4.6 s; the promise is 3 s.
- Waits of 13 to 17 s followed a gateway's return and the loss of provider machines, and 24 Raft groups once stalled for 90 s.
- On starved cores, leadership flapped.
- One of eight failed simulation seeds has no recorded cause.
