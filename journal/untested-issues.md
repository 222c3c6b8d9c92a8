# Open issues without a test

[The README](../README.md#known-issues) lists those that have one.

## Could lose data or answer wrongly

These are known from reading the code, unless a line says otherwise.

- A member that was paused while its two peers lost their disks does not wait for silent nodes before it serves. A first leader misses a backup that only two providers hold, if two machines of both are down.
- With five replicas, two disks that roll back at once can [hide a paused leader's term](vote-threshold.md#limits).
- A gateway that misses three removals or drains of gateways can propose a document change to a majority that does not overlap the current one.
- A node that is low on space deletes extents whose release is backed up but not yet proven.
- An import that is killed, and has no checkpoint or has records of 2 MiB or more, can be overtaken by its own delayed store if it is rerun within two minutes.
- An unindented NDJSON resource that is truncated just after a nested object, with records behind it, looks like a record after a truncated line.
- A proxy's copy of a write without a key or a condition can apply twice. A token that is revoked between two copies gets 401.
- Two PostgreSQL standbys with one name that no gateway sees together cannot be detected.
- The audit rollback check misses a run that ends before another gateway learns of it, and a rollback of all gateways at once.

## Only with data or nodes of 0.3.0

- Gateways of 0.3.0 check no write deadline, and adopt no announced term. A starting member can then wait for a silent gateway until they restart.
- On a backup that 0.3.0 wrote, an old directory passes if one provider has rolled back too, and a torn last batch waits for two silent nodes. Both end once a leader of 0.4.0 has served.
- Repair can copy a forged share of an extent that 0.3.0 wrote, until the sweep replaces it. PostgreSQL shares of 0.3.0 that lose their count rows need the operator's SQL.
- `import` of 0.3.0 may store the white space that marks a plain stream export with its first record.
- A JSON document whose version number was damaged upwards before the first start of 0.4.0 looks like a change.
- A split that a gateway of 0.3.0 accepted drops its old copies only once the child's leader runs 0.4.0.

## Security and erasure

- Colliding JSON keys (CVE-2026-160080 and 160388 in Jackson) can slow the parsing of one body of a client with a valid token; see [dependencies.md](dependencies.md).
- If all gateways restart after an override while the missing one is still away, its return can undo later changes of the credentials.
- A restarted gateway that reaches no honest peer within 2 s accepts a revoked gateway certificate.
- If the reply to `credentials issue` is lost and another administrator revokes the name before the retry, the command issues it again with a new token. A tester reproduced this.
- `erased_before` does not cover removed members, or a data-only load into existing PostgreSQL tables.

## Outages and wrong reports

- A vote threshold is not lowered while any gateway is silent. Five replicas wait for a dead gateway if another has an empty disk and the rest restart.
- With five replicas and the leader down, a restarted member waits for a peer whose disk is full to adopt a new term. New in 0.4.0.
- A drained gateway that is stopped and not yet removed blocks a split.
- One share that all copies have lost blocks the repair of its batch, until the sweep rewrites it.
- A leader keeps its shard if its path to a provider carries one share but no larger put. With a path that carries none, the handover takes up to 20 s instead of 3 s.
- After an audit disk is replaced, `audit search` without `--from` keeps exiting with 1.
- A PostgreSQL member that is added again under a removed member's name may be refused for its old `database_id`.
- A split does not check a PostgreSQL member's space.
- Data extents are not swept while leaders change faster than they refill, unless space is low. While full backups keep failing, each change of leader adds about 1.5 s of backed-up log.
- A proxied write's refusal is audited as 504, so `restore` may call its record unrestorable. One such record stops the run's repeated recreations, with exit code 6.
- `status` and `safe-to-stop` do not count the providers' copies of the credentials. A missing copy is replaced within 2 s.
- A change of the largest credentials has a reply of 12 MB and 10 s for it, so a slow link gives 503.
- A node whose listen address is not yet assigned exits with 2, which systemd does not restart.

## Seen and never traced

On 0.4.0:

- After a rolling upgrade and restarts, a split under load was unfinished after 60 s; a new cluster took 12 s.
- On starved cores, small requests took over 10 s, stores of 16 MiB outlasted the client's timeout, and several acceptance tests failed.
- In one of five runs, repair copied 6 of 31 forged shares from its only source. They may have been uncommitted; all records were intact.
- A follower with a full disk was chosen for a transfer of leadership, and its election failed.
- When an old PostgreSQL primary restarted while the new one was briefly down, the gateways refused requests until it was stopped.

On 0.3.0:

- Rolling upgrades gave 13 refusals to clients that retry, and in another run 5 calls gave up. An upgrade to 0.4.0 on starved cores gave one refusal and one unknown outcome.
- A leader that was cut off from a provider handed over after 4.6 s; the promise is 3 s.
- Waits of 13 to 17 s followed a gateway's return and the loss of provider machines, and 24 Raft groups once stalled for 90 s.
- On starved cores, leadership flapped.
- One of eight failed simulation seeds has no recorded cause.

Two leakage checks are [still looser](loosened-checks.md) than they were: the null samples for charts, and the control of relocations.
