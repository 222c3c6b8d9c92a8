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
- **No pool library.** A pool blocks its callers and backs off while the server is down. A shard needs
  an immediate failure, and service within 3 s of the server's return.

## Bug found

Two gateways raced to create the schema despite an advisory lock: `to_regclass` still returned null
after the wait, presumably from the catalog cache. The check now reads `pg_class`.
