# Growing beyond the initial number of shards

**This is a design. None of it is built, and its times are computed, not measured.**

## Problem

A record's shard is its routing hash modulo `shards`, which `init` fixes. Gateways beyond that number lead nothing. A cluster
that starts with 3 gateways and the default of 3 shards can never use 16, and its shards grow past the 3.75 million records
that one thread is sized for.

Three facts shape any answer. Labels, page keys and extent owners derive from the shard number. A page mixes records of all
hashes. And a page may be read only once, so two leaders cannot share it.

## Options

| Option | Verdict |
| --- | --- |
| Set `shards = 16` at `init`, on 3 gateways | Works today: `membership apply` spreads the leaders as gateways join. But each shard pays the floor of every round and has its own pad pool and backup, and fewer requests in a round hide each other less. It does not help an existing cluster. |
| An encrypted export into a new cluster | Works today, without plaintext on a disk. It needs a write outage and twice the space, and changes every ETag. |
| Fork the directory, and let both halves share the old extents | Instant, and rejected. Both halves would read the same page, which breaks "read once" and shows which pages are live. Both would draw the same unused pads. Release, repair and recovery would need agreement between two Raft groups. |
| Move one hash partition at a time, by fetching and storing its records | Simple, and rejected. It reads exactly the live pages, in an order that follows the hash, and each page once for every partition in it. Writes to a partition stop while it moves. |
| **Freeze a hash class in the parent, serve it from an empty child, and let the sweep move it** | Chosen. Extents never change owner, providers see an ordinary sweep, and no transaction spans two groups. |

## Design

A *shard map* replaces the count: shard `s` owns the hashes equal to `r` modulo `m`, at first `(s, shards)`. A split by `k`
leaves the parent `(r, km)` and gives the children `(r + im, km)`. Splitting each of 3 shards by 5 gives 15 equal shards, and the
sixteenth gateway is a standby. The map is a replicated document that is backed up like the membership. It is only a routing hint:
each directory holds its own class, and refuses a tag outside it.

| Step | Commit | Effect |
| --- | --- | --- |
| 1. Prepare | The map names the children, as inactive | Their groups start empty and write pads. Aborting is still free. |
| 2. Freeze | Parent: `Freeze(classes)` | Applying it rejects every later store or delete in those classes. Their records in the parent are now immutable. |
| 3. Activate | Child: `Activate(parent, unexpired idempotency keys)`, once the freeze is backed up | The child serves its class. Routers hold requests between steps 2 and 3, as for a change of leader. |
| 4. Move | Child: `Adopt(tag, version, pages)`; parent: `Drop(tags)` | The parent's extents become urgent, as after a key rotation. When a frozen entry's delay in the shuffle pool ends, it goes to its child instead of a flush. |
| 5. Finish | Parent: `Release(classes)` once it has none of their records; then child: `Finish` | The child forgets its parent and its tombstones. |

Until step 5, the child decides each request as follows:

- If it has the tag, or a tombstone for it, it answers alone.
- Otherwise a fetch goes to the parent. The child looks again after the reply and its own barrier, and prefers what it then has. A
  parent's "absent" is safe, because `Drop` follows `Adopt`.
- A write first asks the parent for the frozen version, which needs no page. The command carries that as its *base version*, and
  the directory uses it for preconditions and for 200 against 201 only if the tag is still unknown. A delete leaves a tombstone.
- `Adopt` keeps the version, and so the ETag. It has no effect if the child has the tag or a tombstone; the parent drops its copy either way.

Every write is thus ordered by one log, and what the parent supplies cannot change. That gives linearizability without a lock.

## Cost

Take 3 shards of 3.75 million records of 2 KB, each split by 5. A parent reads about 5 million pages once, and sends 3 million records,
or 6 GB, to its children. At 2,000 pages a second, which is a guess at what a loaded shard can spare, that takes 42 minutes. Old extents
are released in order, but only once no page uses their pads, so plan for the parent's space and its children's at once. Splitting one parent
at a time limits that to 27% more disk for the cluster.

## Hazards

| Hazard | Rule |
| --- | --- |
| `recover` loses a child's last second, after the parent dropped the record | `Drop` waits until the child's `Adopt` is backed up. `Finish` waits until `Release` is. |
| `recover` restores a parent from before its freeze | `Activate` waits until the freeze is backed up. |
| A late or repeated `Adopt` revives a deleted record | Tombstones stay until `Finish`, after which the directory rejects `Adopt`. Their number is capped, and further deletes are refused. |
| A deleted record survives in the parent | The child sends it for `Drop` at once. A frozen entry is never flushed again. The erasure time stands still until `Finish`. |
| A child repeats an ETag of its parent | Versions must be unique across the two, not only within a shard. Check this first: the pool's copy also assumes that a version is unique within a page. |
| A retried write is applied in both | The child inherits the idempotency keys. They are hashes that do not name a tag, so it takes all of them, in slices. |
| A large record has fragments in many pages | Adopt them as staged fragments, and publish with the last. The parent serves the record until then. |
| A child's page dates a fetch from the parent | An entry leaves only at its due time, and gets a new delay in the child. |
| A small child has a small pool, and so hides less | Size its delays and pads for its final share from step 1. |
| A child is down, and the parent's pool fills | The sweep's credit stops it. Fetches that miss then wait too, so an unavailable child degrades its parent. |
| An old gateway or client routes by the count | Refuse a split until all gateways know the map. `/v1/routing` keeps `shard_count` and adds the map; a wrong guess costs one hop. |
| Counting a class scans the directory | Count in slices after the freeze, and maintain the count in `Drop`. |

## Order of work

1. The shard map in routing, placement, export partitions, `recover` and the erasure time, with no split. An export fails if the map changes.
2. A simulation of several shards, with two checkers: one shard accepts writes for each hash, and a restore of any combination of
   backups holds every record.
3. The commands, and reading through the child.
4. Moving by the sweep, then `vadelma shards split` and its progress in `status`.
5. The fault suite with a kill at each step, and the leakage suite during a move.

Until then, a cluster that expects to grow should set `shards` to its final number of gateways at `init`.
