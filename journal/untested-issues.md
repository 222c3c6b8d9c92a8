# Open issues without a test

[The README](../README.md#known-issues) lists those that have one.

## Could lose data or answer wrongly

These are known from reading the code. None has been reproduced.

- A keyed write without `Vadelma-Start-Time` looks new if it waits in its client or a proxy until its key is forgotten, after 570 to 670 s. Gateways of 0.3.0 check no deadline.
- With five replicas, the argument for [the vote threshold](vote-threshold.md#limits) has two gaps.
- Only the first leader after a start compares fallback batches with its directory. The deletion of extents and a split's cutover do not wait for the proof of their backup batch.
- The seed of an abandoned recovery is used if a majority is recovered later, unless the providers list a later full backup.
- `restore` waits 10 s for deletes in flight. A gateway that stalls for longer can hide one, and the record stays.
- `import` stores an unindented nested object that has a line of its own in NDJSON.
- `cluster stop` on a copy stops the original if its `logs` is a symbolic link.
- A FHIR create whose key is reused after its expiry, and after the resource's deletion, gives the same id to another resource.
- Credentials or the membership can tie in version after a recovery with the override, if a late gateway returns with a change that was not backed up.
  After `--accept-damage`, a late keyring whose generations are all newer counts as a descendant.
- A JSON document that was damaged before the first start of 0.4.0 gets a checksum as it is.
- `status` and `safe-to-stop` do not count the providers' copies of the credentials. A missing copy is replaced within 2 s.
- `restore` does not notice another cluster's backup if release 0.3.0 logged the writes. A checkpoint identifies a zip member by its size and time.
- Admin calls have no idempotency key, so a paused gateway could revoke a name that was issued again.
- `keyring.ballot` can keep a retired key until its next write. `erased_before` does not wait for directory backups, removed members or unnamed PostgreSQL standbys.

## Outages and wrong reports

- `credentials issue` loses the token if its reply is lost. It exits with 6 and names the revocation.
- A vote threshold is not lowered while any gateway is silent.
- `membership apply` prints "Nothing is left to move" while extents await copying after an edit of `machine`.
- Deletes are refused on disks that another program has filled. Stores can take an accepted drain's space, and a PostgreSQL member's space is not checked before a drain.
- A leader keeps its shard if its path to a provider carries one share but no larger put. With a path that carries none, the handover takes up to 20 s instead of 3 s.
- After a fault that probes do not show, writes can stay paused for 15 minutes.
- The log grows during a refill and over repeated cold changes of leader, and backup segments grow under lasting lies.
- A node whose listen address is not yet assigned exits with 2, which systemd does not restart.
- HTTP/2 headers over 16 KiB get 431 without a problem body. An envelope accepts `YQ==YQ==` as Base64.

## Seen and never traced

The first was seen on 0.4.0, the refused stores of 16 MiB on both releases, and the others on 0.3.0.

- After a rolling upgrade and restarts, a split under load was unfinished after 60 s; a new cluster took 12 s.
- Rolling upgrades gave 13 refusals to clients that retry, and in another run 5 calls gave up.
- A leader that was cut off from a provider handed over after 4.6 s; the promise is 3 s.
- Waits of 13 to 17 s followed a gateway's return and the loss of provider machines, and 24 Raft groups once stalled for 90 s.
- On starved cores, leadership flaps and stores of 16 MiB can get 503 for all their retries. Several acceptance tests have failed under load.
- `vadelma_bad_shares_total` counted 37 after a restart of all processes.
- One of eight failed simulation seeds has no recorded cause.
- Several checkers were loosened after a failure and are not restored: read-once, `LOG_IS_BOUNDED`, the pad checker, `WorkMeter`, `ClusterGrowthTest` and three leakage tests.
