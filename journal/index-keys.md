# Lookup by index key

Without a lookup, a hospital needs a second database of which ids belong to which patient. That database holds what the vault should protect.
[The reference](../docs/reference/index-keys.md) has the behaviour and the measured costs. Unless a number says otherwise, the options below were compared on paper.

## Where the index is

| Option | Verdict |
| --- | --- |
| One index record per key, in the key's shard | A store then needs a transaction across shards, a popular key is one hot record, and its size shows in volumes. A query would ask one shard. |
| **Each shard indexes its own records** | Keys commit, back up, split and are erased with the record, by the existing mechanisms. A query asks every shard. |

The directory holds 64-bit keyed hashes. The keys themselves are in the ciphertext, and the gateway checks them in the fetched record. So the listing only has to be a
superset. That one check covers hash collisions, a record that changed after its listing, and the copies that a parent keeps during a split.
A shard therefore does not filter by ownership, which also keeps its task bounded by the limit.

| State | Form | In a checkpoint |
| --- | --- | --- |
| A record's hashes | A row in one of four hash tables, for 2, 4, 8 or 16 keys. A flag in the record's row says that it exists. | A section that is absent without keys |
| Postings | One sorted set of (key hash, scope, tag), in leaves of 128 packed rows under a `TreeMap` | Derived at load |

A hash table from key to list is faster, but a page must continue in the middle of a key with millions of records, without a task that grows with it.

Deriving the postings in table order took 13.7 s for 7.5 million, where the rest of a full shard loads in 1.4 s. Grouping them by 12 bits of the hash first takes 5.0 s.
A sort and a bottom-up build should be faster still, and were not tried. An insertion takes 2.5 µs; the 16 levels of the `TreeMap` probably miss the cache, but I did not profile it.

## Paging

The order is (scope, tag), which follows from the id alone. So a cursor is one posting, means the same in every shard and at every leader, and needs no state.
A cursor per shard would be 160 positions, and would break at a split. Each shard returns its first `limit` postings, its gateway merges them to `limit`, and the caller's gateway merges again.

The caller asks the settled shards, and then the children that the answers name, as an export does. A parent's freeze commits before its child serves, and its drop after.
So a stale shard map costs a second round trip and omits nothing. Between the freeze and the activation the child refuses, and the call is repeated.
A placeholder carries its hashes, so an unreadable record makes the query fail in the child too.

## What a credential learns

The id is in the ciphertext, so the plain design fetches all of a key's records and discards those outside the caller's prefixes. One hospital could then time
another's `mrn=42`, see its damaged records as 503, and slow its queries with a million records under its keys.

| Channel | Decision |
| --- | --- |
| Time and errors | Each posting has a *scope*: 19 bits of the hash of the id's first segment, and 12 of the first two. A hospital's prefix is one range, and a SMART scope one value. It uses the four spare bytes of a row. Hashes of all prefixes would be exact, and cost up to 256 per record. |
| A null cursor on a full page | It would show that no hidden record follows. A full page always has a cursor, at the price of an empty last page. |
| The cursor's contents | The last returned id would need no cipher, but a page that has only skipped records must continue from a hidden one. So the position is sealed with AES-SIV. |
| The rate limit | Only returned records count. |

Prefixes that end within a segment, or have three segments, still have the timing channel. The docs say so.

## What a provider learns

A listing is one barrier, like the fetch of an absent record; `IndexQueryTest` compares the times, nodes and types of the requests for 0 and 300 postings.
The backup shows each command's size, and the count of keys would tell a Patient from an Observation. Padding to 16 hashes costs 132 bytes per store, beside a mean of 17 KB of writes per operation.
Padding the stores without keys too would hide which have any, but those must cost nothing, and conditions and idempotency keys already show in the same way.
A split's cover has keys of the same lengths. The full backup's size includes the index, within its rounding of 3%.

## Cost of a query

Calculated, for one page of 250 records, with three gateways for 16 shards and 30 for 160:

| | 16 shards | 160 shards |
| --- | --- | --- |
| Messages for the listing, and as many replies | 2 | 29 |
| Barriers, which share the shards' rounds | 16 | 160 |
| Shard-thread time of the lookups, at up to 4 µs each | 0.06 ms | 0.6 ms |
| Postings on the wire, for a chart; at most, for a key with many records | 4 KB; 8 KB | 4 KB; 116 KB |
| Operations in all, with the 250 fetches | 266 | 410 |
| The same for a lookup of one record | 17 | 161 |

- **Every shard sees every query,** so the rate of queries does not grow with the shards. If a listing costs what a cached fetch does, 1,000 queries a second add 8% to a shard's 13,125 operations, at any size.
- **A query puts every shard in use for 10 s,** and [a quiet shard in use](engine-pacing.md#a-quiet-shard) writes 10.8 MB/s. That is 170 MB/s for 16 shards and 1.7 GB/s for 160, if nothing else uses them.
- **The listing waits for the slowest shard,** and one shard without a leader refuses all queries.
- A page is one listing, and then 16 fetches at a time for each shard, from 64 to 256. More on one shard would start a burst, which shows the chart's size.

## Tests

The simulation's stores have a key that follows from the id and one that follows from the body, and one client queries in small pages throughout, also in `SplitSimulationTest`.
`QueryChecker` uses only what clients see. `ControlsTest` shows it failing on a listing that omits postings, one that is stale, and one that repeats the cursor's posting.
A replica that loads no postings from its checkpoint fails six of the first eight seeds.

The test of the largest record found that the Java client's JSON parser refused strings over 20 MB, which no batch reply had reached.

The header is parsed by `org.greenbytes.http:structured-fields` 0.6, which has display strings and no dependencies. Its exceptions have the input, so none is passed on.

## Beside the paged engine

The first build added the keys to every forwarded store and record, which a gateway of 0.4.0 would have read as a deadline. A store with keys now has its own kind, and a record's keys are an optional last field.
So messages without keys keep their bytes. With the paged engine the gateway refuses keys and queries, and audits a refused query under an action that 0.4.0 knows.

## What remains

- The target of 100 ms at p99 for a chart of 250 uncached records is missed. In one run of `tools/bench/measure-lookup --warmup 40 --duration 40 keys`, 213 charts had a median of 98 ms and a p99 of 253, beside 15,700 operations/s. The hypervisor withheld about one core on average, so the run may be void. With two keys on every record, the main job saturated at 31,300/s, and at 33,500 in another run. No run without keys had that short warm-up, so the keys' own cost is not measured.
- The fault suite and the leakage suite have no queries.
- A split's messages and `ImportPlaceholder` got new fields under their old format versions, before any release had them.
- A listing does not carry its requester, so a shard counts it as interactive work of the default one.
- A query's key is not audited. An auditor sees the records that were returned, but not for whom an empty query looked.
