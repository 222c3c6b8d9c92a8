# PostgreSQL as a provider

## Problem

A rented database runs none of our code, but must answer the requests that a native node answers. The
options below were weighed on paper; only the chosen ones were built.

## Decisions

- **No table per extent.** A table per extent would make deletion a `DROP TABLE`, with no vacuum and no
  dead bytes in data files. But a read names only labels, so it would need a second index and dynamic
  SQL, and 60 million records mean some 25,000 tables. The WAL and backups keep the bytes either way.
- **Eight partitions by time.** The first version had one plain table, whose deleted rows stay in its
  file. Partitions that are truncated when empty erase them. The costs: a read probes eight indexes,
  and a store that turns over faster than a partition's period briefly needs twice its space.
  Changing partition by volume would avoid that, but a growing store can use up the partitions, and
  the erasure deadline would then not hold.
- **The capacity is configured**, and compared with the shares' bytes. The tables' size on disk does not
  fall for hours after a delete, so it would keep refusing stores.
- **Counts per extent and server process.** Leaders list extents every 2 s, so a listing cannot scan
  the shares. One counter row per extent would hold a row lock through each commit and serialize
  overlapping rounds.
- **Durability is checked in every request**, in the same round trip, because a reload changes `fsync`
  under open connections.
- **A standby is required**, unless the operator states replicated storage. The first release accepted
  a lone server, whose lost disk loses acknowledged stores. A check before the put is not enough: with
  the standby paused, a waiting commit returned success both when `synchronous_standby_names` was cleared
  and when its wait was cancelled. So a put checks again after `COMMIT`, in the same round trip, and fails
  on a warning. Comparing `flush_lsn` in `pg_stat_replication` would be direct evidence, but needs
  `pg_read_all_stats`, which a rented database may not grant. One window remains, from PostgreSQL's design
  and not reproduced: after the setting is set again, commits wait only once the checkpointer has read it.
- **One host per connection attempt.** Drivers 42.7.11 to 42.7.15 share `connectTimeout` among a URL's
  hosts, so a primary that drops SYNs left 1 ms for the standby, and the provider never came back. The
  test missed it because a killed server refuses connections at once, and because loopback connects within
  1 ms. It now fills the dead port's accept queue and adds a 4 ms round trip. A socket factory that
  resets the timeout would be shorter, but takes the place of the operator's own factory. The same test
  showed that `status` probed only the topology's `host`, and so called the provider unavailable for good.
- **No pool library.** A pool blocks its callers and backs off while the server is down. A shard needs
  an immediate failure, and service within 3 s of the server's return.

## Lagging standbys

`ANY 1 (b, c)` was recommended without saying which standby to promote. Promoting the one that had been down for a few
seconds lost 2,001 of 4,000 records that nobody had written: fetches had relocated them. The checkpointer's window, dismissed
above as not reproduced, opens for as long as the checkpointer is blocked.

| Option | Result |
| --- | --- |
| Remember the last WAL position and refuse a server behind it | Detects the loss, but does not prevent it. Not built. |
| Refuse every setting that waits for fewer standbys than it names | Stops clusters that followed the docs, and leaves the checkpointer's window. Not built. |
| Ask each standby for `pg_last_wal_receive_lsn()` | Needs no privilege, but a second round trip, and a URL that lists the standbys. Not built. |
| Wait on the primary until `flush_lsn` of every named standby covers the commit | Chosen. It is in the put's round trip, and closes both holes. |

The cost is availability: a lost standby stops service until it leaves the setting. A role without `pg_read_all_stats` sees
names but no positions, so it gets only the check that each standby is connected. Refusing such a role would have turned the
upgrade into an outage.

Two more faults showed on the way. A repeated put inserted nothing, so its commit wrote no WAL and did not wait for the standby,
although the first attempt might not have reached it; it now always updates its count row. And a server process that waits
for a standby does not notice a closed socket, so every timeout leaked a connection; a new session now ends those.

## Bug found

Two gateways raced to create the schema despite an advisory lock: `to_regclass` still returned null
after the wait, presumably from the catalog cache. The check now reads `pg_class`.

## Results

On PostgreSQL 15, on a machine that was busy with other work.

| Check | Result |
| --- | --- |
| Fault suite, 400 records, seeds 1 and 2 | The 12 scenarios that were run passed. |
| Tables on a 120 MB tmpfs that filled under load, then grew | 598 failed writes at the server; no violation, and no refusal once there was space. `status` did not show the cause, so a rejected put now reports low space. |
| Erasure test with truncation switched off | 114 of 200 sampled shares were still in the table files after the deadline; with it, none. |
| Linking tests on the statement log, small quiet run | Store time 0.062, fetch time 0.133, two times 0.112, log order 0.00025, disk order 0.00008, retired labels 0.100 |
| The same without the pad pool, as a control | Log order 0.124, disk order 0.132 |
