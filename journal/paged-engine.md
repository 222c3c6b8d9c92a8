# The paged engine in its last state

The paged engine was the only one of releases 0.1.0 to 0.4.0. It was frozen once [the oblivious engine was chosen](engine-options.md), because no setting
brought its leakage to chance. This entry keeps its full description and its last figures. [Other entries](README.md) have the options behind each mechanism.

## Mechanisms

### Terms

| Term | Meaning |
| --- | --- |
| page | A ciphertext of fixed size (3,072 bytes in a new cluster) that holds entries. |
| entry | One record version, or one fragment of a record that is larger than a page, in a page or on its way to one. |
| Raft log | A shard's replicated sequence of directory commands, on the gateways' disks. A *log entry* is the commands that it commits together, and is never shortened to *entry*. |
| write-ahead log | The pages at the providers that make stores durable. *Log batch*, *log page*, *log pad* and *log extent* refer to it. |
| audit log, request log | A gateway's record of clients' requests; a provider node's record of what it received. A process's diagnostic output is its *node log*. |
| shuffle pool | The entries that wait in a leader's memory for a flush. *The pool* means this one; the *pad pool* holds unused pads. Released names of settings and metrics call it `relocation`. |
| share | One of four strings that XOR to a page. Three are random *pads*; the fourth is the *closing share*. A provider stores it with a 16-byte MAC, which `page_bytes` includes; backup shares have none. |
| slot | A position in a shard's write order, with one share at each provider. A page's address is the slot of its closing share. |
| label | The name of a share at a provider: AES of (epoch, shard, slot) under that provider's key. |
| extent | Up to 4,096 slots, in copies or stripes at each provider. The unit of placement, repair and deletion. A *data extent* holds flushes, and a *log extent* a part of the write-ahead log. |
| directory | The map from record tag (a keyed hash of the id) to version and pages. Each *shard* of it is one Raft group. |
| epoch | One leader's tenure, named by 56 random bits. |
| log batch | The *log pages* that one put adds to the write-ahead log. They hold stored bodies. |
| read round | One get of the same pages from all four providers, for the cache misses that wait. |
| round | One step of a leader's schedule, which sends a log batch, a read round or both. A write by itself is a log batch or a flush. |
| floor | The least number of pages in a log batch or a read round: 8, and up to 32 in the log batches of a busy shard. The setting `relocation_floor` is not one; it sizes the shuffle pool. |
| retired page | A page that has been read, or a log page. Its live entries are in the shuffle pool. |
| flush | Up to 256 slots that are written together, with entries from the shuffle pool. |
| hedge | A second request for a slow read, to other nodes. |
| relocation | Moving a live entry to a page of a flush. Its version, and so its ETag, stays. |
| refill | A new leader's reading of the shuffle pool from retired pages. Repair *recopies* a replica, and the pad pool is *replenished*. |
| successor | The follower that holds a copy of its leader's shuffle pool in memory. |
| sweep | Reading the oldest pages and relocating their live entries, so that their extents can be deleted. |
| checkpoint | Raft's file on a gateway's disk, with a snapshot of a shard's directory. |
| full backup | A snapshot of a shard's directory at the providers. The backup is the last one and the Raft log since. |
| fallback batch | Log entries that are backed up through one provider while the ordinary batch is late. |

### Invariants

1. **Committed after durable.** Shares are immutable. A store takes effect when its log entry
   commits, after all four shares of each of its pages are on disk and would survive the loss of any one node of
   their provider.
2. **Authenticated.** No bytes reach a client unless their page authenticated as the one that the
   directory names.
3. **Barrier.** No answer, not even a cache hit, 404 or 412, is sent until, after the request arrived,
   the shard committed a log entry in its leader's term and some node of each provider replied. A node counts only if it
   can take new extents or holds one of the shard.
4. **Refused or unknown.** A store or delete is proposed only after all four providers have replied.
   Once proposed, its answer is its result or "outcome unknown", never a refusal.
5. **Deleted after unreferenced.** No share is deleted until committed directory state shows that
   nothing refers to it, now or later.
6. **Nothing in common.** All items at a provider have one size, and no identifier is common to two
   providers.
7. **Read once.** A page's label is written once and needed by at most one read round. (Copies of the credentials, the membership and the
   shard map are no pages: two gateways may send equal puts, and all read them repeatedly.) Only a hedge, a reconstruction, a retry
   after a fault or a change of leader asks again, for real and cover reads alike. A fault that lasts or
   hits over 2,048 pages can still reveal some cover reads.
8. **Fresh pads.** Pads come from fresh randomness, not from the keys. A page is always rebuilt from
   the shares of four providers.
9. **No reads of the write-ahead log on demand.** Only a refill reads log pages, live and dead alike, and in another random order at each provider.
10. **No bodies on gateways' disks.**
11. **Bounded tasks.** No task of the shard thread grows with the shard's records, extents or pads. Longer work runs in slices or on a worker.
12. **Bounded retries.** Every wait has a deadline. Whatever one provider does, a shard without requests writes only within a budget,
    whose pauses grow to an hour, or to a minute while that provider stores probes.
13. **Delays are not shortened.** Nothing that a provider says or withholds ends an entry's delay in the shuffle pool;
    security.md lists what it can still influence.
14. **Redundancy counts machines.** An extent is redundant only if it survives the loss of two machines, or of all but one where the
    provider has fewer than three.
15. **No write outlives its key.** A write with an idempotency key is proposed only within 4 minutes of its start time, on a clock that
    gateways advance with their monotonic time and each other's heartbeats. The leader knows a key's result for that long beyond the promised 5 minutes.

### A store

A client stores 4,000 bytes as `Patient/7`:

1. Any gateway authenticates the request, hashes the id to a tag and forwards it to the leader of the
   tag's shard.
2. The leader cuts the record into two fragments. The next log batch has them in two pages, beside other stores, and empty
   pages fill it to 8.
3. The current log extent closes at provider 2, say. Its pads were written to providers 0, 1 and 3 before. The leader seals
   each page, XORs it with its three pads, and puts the result to three nodes of provider 2. It probes the other providers.
4. Two nodes sync the put, and all providers reply. The leader proposes the pages and the store, and applying the log entry
   decides preconditions and idempotency keys.
5. The client gets its ETag. Both fragments enter the shuffle pool, and the record enters the cache.
6. Thousands of pages later, and at different times, flushes move the fragments to data extents. The log extent is deleted
   once a refill would no longer read it.

Two kinds of store take no page: one that an unconditional store of the same record supersedes before
its batch leaves, and one whose precondition is expected to fail. Each is proposed with a store of
that batch and gets its own result and ETag. It takes effect only in the log entry that replaces it,
and the directory rejects it otherwise. A proposed store can no longer be refused, so the leader first
predicts the decision from its unapplied proposals, and writes the store instead if it needs a page.

A record that fits in a page is never split, and one of up to 4 fragments takes one batch. One of up to 32 supplies an eighth of
each batch, and at most 4 fragments. A larger one supplies up to 64, which shows its size. Fragments are staged, and one last
command publishes them. Waiting records take turns, but the four oldest stores over 64 KiB, and four such fetches, wait behind at most 64 others.

### A fetch

A week later a client fetches `Patient/7`:

1. The leader finds the version and both pages in applied state. Neither the cache nor the shuffle pool has the record.
2. The next read round takes the first page, a decoy and random unread pages up to 8. The round after it takes the second page.
3. Each share is read from one node. If that node fails, lacks the share, returns a wrong MAC or takes three times the usual
   latency (at least 6 ms), the leader asks the others.
4. The leader XORs each page's four shares, opens it, and answers once the barrier has passed.
5. All pages read are retired. Their live entries enter the shuffle pool, so the next fetch of the record uses other labels.

A cache hit only waits for the barrier. A gateway that stops leading a shard removes that shard's records from its cache.

A share that fails at every replica, or whose replicas are all known to be unreachable, is retried at the next half-second tick, at its own provider only. The
leader keeps the page's other shares meanwhile, for up to 2,048 pages (19 MB at the default page size).

A page that no replica can supply is quarantined: at once if a share is missing or forged, and after
eight reads if its nodes do not answer, or one if they have been silent for 4 s. Its extents are pinned, and its records answer 503 and can be
overwritten or deleted. Up to 256 such pages, live or dead, are retried twice a second, and one more for each success.
All other extents are still deleted, in write order.

### The shuffle pool

An entry waits for a random delay, counted in retired pages. The longest delay is 3/8 of the shard's live pages, and at least twice
`relocation_floor`. Delays follow Beta(2, 4), so the mean is a third of the longest. An entry that no client asked for waits a
hundredth of the longest on average. All delays shrink alike while the waiting entries exceed their memory. An idle shard retires no
page, so its entries stay in the pool and the write-ahead log.

The entries of 256 consecutive retired pages share one draw for each of the first four fragment indexes, and each adds a jitter of up to 0.075 of the
longest delay either way. Otherwise the mean of a chart's flush times would date its access.

A flush packs entries whose delay has ended, oldest first and then by best fit. It has a tenth of the pool's pages, from 16
to 256. Each page takes three pads that were written long ago. Its closing share goes to the fourth provider, and the other three
receive new pads, so each receives one share per slot. A worker thread seals and stripes the flush, and no client waits for it.
An entry stays in the pool until its relocation commits.

A new leader restores the pool from the copy that it held as the last leader's successor, or from the providers.

| Memory | Amount |
| --- | --- |
| Waiting entries | 1/32 of the shard, within 50 to 65% of its part of `cache_mib`; at least half of `relocation_floor` in pages |
| Entries that wait for a flush or are in one | Up to 1,568 pages, or about 1/200 of a larger shard, within an eighth of its part of `cache_mib`. Stores, misses and the sweep each have credit for a part, and wait when it is spent. |
| Cache | What the pools leave of `cache_mib` |
| Encoded shares on their way to the nodes | Not part of `cache_mib`; up to 1,280 slots per shard, which is 24 MB with 4+2 stripes |
| Shares of a refill | Not part of `cache_mib`; at most those of two chunks of 4,096 pages |
| A successor's copy of a pool | Not part of `cache_mib`; as large as that pool |

Without a `cache_mib`, that amount is 5% of the records in the shards that the gateway leads: at least 256 MiB, and above that at most a
quarter of the heap. A leader with under three quarters of the 5% logs a warning. Below 10 MiB for each shard that it leads, a gateway's pools alone can exceed `cache_mib`.

#### Rewrites

Nothing that a provider says or withholds shortens a delay. If an entry's durable copy must go for such a reason, a *rewrite* puts it in a new
log page, and it keeps its due time.

| The durable copy is in | The leader |
| --- | --- |
| A log extent that is forged or would not survive another loss | Rewrites every page of the extent, live or dead |
| A data extent that is forged or far behind the sweep | Rewrites the entry's page |
| A page that keeps the window above twice the longest delay, plus 256 pages | Rewrites the entry's page |
| An extent that is due for erasure, has an old key or format, or is with an operator that is being replaced | Rewrites the entry's page, and for a log extent all earlier pages of the window, without using budget. While space is low it flushes those entries instead. |

A leader starts with a budget of 2,048 rewritten pages. It gains one for every eight that it retires, up to 1/16 of the longest delay or 2,048. Without
budget, an extent at risk waits for repair. The directory marks the pages of rewrites and stalled batches, and those that return from quarantine. A new leader subtracts
them, or that budget if it is more, from the age of each inherited entry.

### Schedules

The *round delay* is `round_delay_micros`. It rises to three quarters of the time that a log batch takes to commit, up to a third above the setting.

| Request | Leaves |
| --- | --- |
| Log batch | Once per round delay; after half of it if stores fill the floor; at once with 64 pages |
| Read round | Once per round delay, only for misses; at once with 64 |
| Probes | With each batch or read round, to the providers that it does not reach; otherwise twice per round delay |
| Log entry | Twice per round delay on average, and early for a batch that has become durable |
| Flush | When it is full, or an entry is overdue. Flushes and log pads overlap up to 1,024 slots, or on a saturated link up to those written in 0.2 s. |
| Sweep request | With 64 pages, when the sweep is behind |

After a pause, each leaves at once. A quiet shard, with under 1.5 records in a round, sends both a log batch and a read round for either.

A busy shard's log batches have a floor of 8 times the square root of the pages that recent batches needed, up to 32, and whole groups of 8.
So few pairs of their pages hold one record. That doubles the log's pages at 20 to 100 operations per round.

A round hides its misses among random unread pages, and in two more ways:

- **Decoys.** If a record was last written because of a request for it, its miss also reads a page of
  the same age that closes at the same provider. Dead pages are preferred. Live ones are taken only while
  the round has fewer than 12 reads. Cover takes decoys too, and a quiet shard takes none.
- **Staggering.** The shares that no client waits for join a set of 32 per provider, from which each
  round draws at random. A decoy's closing share goes at once. No share waits much longer than 2 s.
  While space is low, the sweep also reads the waiting shares that it passes, since they would delay the release of their extents.

### Slow nodes

One slow node delays no put. A log batch is *stalled* once it has waited for six times the usual latency after all providers replied.
Its stores are then logged again in an extent with faster nodes. The batch is repeated even if it held no store, for up to
1.5 s after the last client request. A flush or log pads stall after three times their provider's usual latency, and later ones then use spare nodes, if there are any.

Each provider closes two of the eight log extents that are kept ready, and they are used in turn. However fast a provider
is, it closes at most half of the log pages, plus one extent.

### Failed writes

A batch that fails at one provider leaves useless shares at the other three, so every kind of retry is limited.

| Condition | The leader |
| --- | --- |
| A node rejects a put, or loses its puts for 3 s | Writes nothing to it but a probe of one share, twice a second, until it stores one. `status`, `/readyz` at the leader and an alert name it. A spare takes over after `node_replacement_seconds`. |
| The repairs of a node's copy keep failing, as on a full disk | Copies it to a spare after `node_replacement_seconds`. |
| Too few nodes of a provider take writes | Refuses stores and deletes, and stops writing to all providers. |
| A provider has failed 8,192 shares, or as many were written to replace lost pads, beyond a quarter of the useful ones | Pauses those writes for 1 s, then twice as long each time, up to 8 s. Once the retries have cost 65,536 shares and an eighth of the shard's, pauses grow up to an hour. Such a pause ends once the provider stores a probe of a flush's size, sent every 8 s, or for lost pads once no node has restarted for 30 s. That works four times in a row, and then once in 50 s. A change of leader ends any pause. |
| The pads of 128 log extents were written beyond four slots per logged page | Opens only 4 more log extents per second. |
| Over eight data extents hold only dropped pads or failed flushes | Deletes the further ones out of write order. |
| A deletion has waited 10 s for the backup | Stops flushes and log pads. |
| Without requests, reported losses have cost three times the least pad pool, the longest pool delay and a full backup | Stops writing until a request, a change of key or membership, or an eighth of the erasure deadline. Each node's first four returns end that too. |

### Freeing space

An extent passes through four committed states:

| State | Meaning |
| --- | --- |
| open | Takes new slots. |
| closed | Takes no new slots; its unused pads can still join pages. Its pad seed is erased when they are spent. |
| fenced | No new page may have a share in it, so the sweep may pass it. |
| released | No unread page and no live entry refers to it. Providers delete it once that is backed up. |

The sweep keeps the slots ahead of it under `space_factor` times the live pages, or 4,096 pages per
shard if that is more, and lowers the factor when disks fill. It also passes every extent that is half the erasure deadline old, is sealed
under an old key or format, holds a share that repair found forged, or is stored with an operator that is being replaced. It reads those fast
enough to clear them in 1/32 of the deadline, and at least 8 pages per round delay. The deadline counts the time
during which the shard has a leader. In its first two minutes, a leader lets the sweep fall behind by
up to 2% while its link is congested.

A backlog may not grow. One that exists already, as after many deletes, is swept at 8 pages per round delay, or 64 on a
quiet shard. Once requests pause, it also passes the pages that still use old pads far behind the sweep, and stops writing.
Its data extents then hold at most the sum of its target, 8/3 of its pad pool, twice `min_pad_pool_size` and one extent: by default
1.67 times the target plus 6,144 slots, or 12,970 slots for the least target. The write-ahead log adds its window and its ready extents. If packing cannot reach
the target, it stops after writing twice the stored slots.

### Lost pads

A store relies on pads that a provider may have lost since they were written. A node draws a new
incarnation number at each start. Its write acknowledgements count only after the leader has
compared its listing with the directory (at a takeover, flushes wait for that instead), and an extent's unused pads are dropped as soon as less
than a quorum of its copies is complete. They are also dropped after a failed put, after 3 s in
which they are unreachable while their provider takes writes, and if the extent
was open at a change of leader, since uncommitted shares would hide a loss from the listing's count.
Pads that would not survive the loss of one more node, as while two nodes are down, are not used until those return or are replaced.
A node's restart drops all unused log pads at its provider, since a log batch hears from only one node there.
If a listing shows an extent that the directory has never
committed, and it is authentic, the leader refuses everything and deletes nothing. Either it was deposed or, if it can
still commit a log entry, the directory is empty or old and must be recovered.

### Limits of one shard

| Limit | Value | At the limit |
| --- | --- | --- |
| Stores waiting for a log batch | 2,048 | refused at once |
| ETags in the conditions of stores in progress | 32,768 | refused at once |
| Log entry | 144 KiB of commands, plus the placements of its last page | the rest go into the next log entry |
| Records waiting to be read | 2,048 | refused at once |
| Records over 64 KiB in progress | 128 MiB of stores, 128 MiB of fetches | refused at once; smaller records are not affected |
| Wait in either queue | 0.75 s, once it has been longer for 0.5 s | refused before any page is moved |
| Time without progress | 1.5 s, and while the providers are writable 1.5 s more for each 2 MiB of the record | refused, or "outcome unknown" for a proposed write |

### Formats

Each format starts with a version field, and its class has the byte diagram.

| Format | Class |
| --- | --- |
| Keyring | `crypto.Keyring` |
| Page | `crypto.PageCodec`, `crypto.SivPageCipher`; `crypto.BackupCipher` for the backup |
| Stored share | `crypto.ShareAuthenticator` (versioned by its extent's format) |
| Share and extent names | `crypto.ItemId` (versioned by the key derivation label) |
| Log entry | `directory.LogEntryCodec` |
| Extent | `directory.ExtentFormat` |
| A leader's update for its successor | `shard.records.PoolUpdate` |
| Messages between a parent shard and its child | `shard.split.SplitCodec` |
| Directory snapshot, in checkpoints and full backups | `directory.Directory` |
| Digests of whole copies and marks of pages, at the end of both | `directory.CopyDigests`, `directory.PageMarks` |

## A change of leader

Recently used records are in the leader's shuffle pool. Their pages may not be read on demand, so
a new leader must restore the pool before it can serve them. Those pages are the *window*: all retired pages from the
oldest with a live entry on. A shard of 3.75 million records has about 920,000, which is 11 GB of shares.

### The warm successor

A leader streams its pool to the memory of one follower, its *successor*, over mutual TLS on the Raft port. The stream has its own
connection and no buffer, so a slow successor only falls behind. It carries up to 1.5 KB per operation. The successor is a
standby whenever one follows the shard. It is in another zone than the leader, unless it
is the target of a planned transfer or no member there is ready.

When the successor takes over, its copy answers fetches at once and becomes its pool. It checks each page against the directory's count of
live entries. That takes at most a tenth of the shard's thread, and the sweep waits for it. From the providers it reads only the chunks that were retired, or still being read, after its last update.
A planned transfer ends all reads first, so there are usually none.

| Event | The shard moves |
| --- | --- |
| The leader is killed, paused or cut off | To the successor. If another member has a longer Raft log, that one is elected and hands over without serving. |
| The leader gets SIGTERM | To the successor. A leader that is still sending its pool waits for up to 10 s. |
| The leader alone is cut off from a provider | To the successor, after 1.4 s. It moves back 20 s after the cut has ended. |
| For 10 s, every round trip from the leader to some provider exceeds twice its successor's plus 50 ms | To the successor. It moves back 5 minutes after that has ended. |
| The leader loses its link to the successor | Nowhere. Another follower becomes the successor. |
| The target of a transfer fails | Nowhere. The leader serves again after at most 1 s. |
| The preferred gateway returns | Back, once that gateway has followed for 3 s, holds the pool, and has compiled a leader's code. |

A new leader serves once most nodes of each provider have listed no extent that its directory lacks, and it has
checked the end of the backup. It then compares their listings
with the directory, and flushes nothing until that has ended.

The old leader logs the cause of each transfer. Requests wait during it. One that has not reached the write-ahead log after 40 ms, such as a large record, starts again at the new leader.
A gateway of release 0.2.0 is never a successor, and takes no shard back.

The copy has the size of the pool, up to 3.1% of the shard's bytes, and is not part of `cache_mib`. It never reaches a disk, and no record depends on it.
A successor drops a body when it applies the delete or overwrite, and drops all after 15 s without an update.

### A leader that cannot serve

This section describes the paged engine. Each member checks whether it could serve its shard. These are faults:

- Its shard thread or its Raft log has work and finishes none, as when an fsync hangs.
- The disk of its Raft log has less than 16 MiB free.
- It cannot confirm or store the current keys, credentials and membership, as when its bundle's disk is full.
- It reaches no majority of the shard's members.
- No other member can forward requests to it.
- It cannot write to a provider, and another member can. While one gateway's puts fail at a provider, every gateway sends that provider's nodes a probe of 64 shares each second.
  If the path carries small requests but no put, the handover takes up to 20 s. A path that carries the probe but no flush, of up to 256 shares, is not detected.

A leader hands over after 3 s of a fault, and logs the cause. The target must have been healthy for 3 s, and a member is unhealthy from 1 s of a fault on.
So a fault that all members share moves no shard, and neither does a member that is slow but advances.
The former leader gets the shard back about 23 s after its fault has ended. A member that fails to take over twice in a row gets no planned transfer for 20 s.

### The refill

A leader without a copy, as after a restart of all gateways, reads the whole window. It takes chunks of 4,096 pages (1,500 on the smallest shards), newest first, each in
another random order at each provider. Popular records are in the newest pages, so most fetches are served long before the end.

- A fetch waits for its page's chunk. If that is more than 3 s away, it is refused at once with `overloaded`.
- Up to 2,048 pages are in flight, and fewer if they would queue for over 125 ms. The sweep waits, unless disks are low on space.
  No data extent is released during a refill, so leaders that keep changing faster than they refill miss the erasure deadline, and `status` warns of that.
- Chunks that are older than the longest delay take every second turn, and every turn if they are a quarter older. So
  the window stays bounded if leaders change faster than they refill.
- No successor is warm, and no shard moves back, until the refill has ended.
- No data extent, and no log extent with a page of the refill, is released until then either.

## Storage

### Stripes

A *batch* is the consecutive slots of one flush, or the pads of one log extent. In the layout k+2, a provider's shares
of a batch are sorted by label and fill rows of k. Each row is a *stripe*, with two RAID-6 parity pieces of the size of a
share. Each column is on one node.

```text
             node A    node B    node C    node D    node E   node F
stripe 0     share 0   share 1   share 2   share 3   P        Q
stripe 1     share 4   share 5   share 6   share 7   P        Q
```

Parity pieces have pseudorandom labels, which are sorted too. A provider can compute every position and every parity
byte from the labels and shares that it receives, so stripes show it nothing about a share's slot or kind.

A shard keeps the same k data nodes from extent to extent, so a read round sends at most k gets to a provider. It sends more after a node
was replaced or added, and where a provider has at least 2(k+2) nodes per shard, since the shard then uses one set of data nodes for
every k+2. Parity rotates over the neighboring nodes. A node that is down and has no spare gets a parity column.

### Reads

A read asks the one node that holds the share. It asks the other k+1 nodes for their pieces of the stripe, and rebuilds the share from
the first k, if that node:

- is unreachable, fails or lacks the share;
- returns a share with a wrong MAC;
- takes three times the usual latency, while at least k other nodes are not late. A reconstruction transfers k+1 more pieces,
  so none starts when the gateway's own link makes all nodes late.

The MACs of the stripe's shares also expose forged parity. The gateway then uses other pieces, and reports a node once it
has proven that node's piece forged.

### Repair

The leader finds missing pieces and chooses spares as described in storage.md. It compares the count and
the label digest in each node's listing with those of the node's column.

It then sends the node the extent's labels and a 16-byte SHA-256 digest of each batch, which the directory keeps. For each batch
in which it lacks a piece, the node reads k columns from its peers and decodes them. It stores its column only if the digest
matches. Otherwise it reads the other columns and tries each subset. If none matches, the sweep rewrites the extent.
Whole copies are repaired in the same way, with k = 1.

A repair or drain therefore reads k bytes inside the provider for each byte that it writes. No piece passes through a gateway.

### Costs

| Cost | Size |
| --- | --- |
| Directory log | About 70 bytes per batch |
| Checkpoint and full backup | 75 bytes per batch |
| Memory of a shard's leader | 2 bytes per slot, for the shares' columns |
| Parity, on a worker thread | 11 to 15 GB of shares per CPU second; 5.5 to 6 with the copy into puts |
| Digests, on a worker thread | 1.3 GB of shares per CPU second |

The sizes are calculated. The rates are of `StripedBatch.encodeColumns` and `computeDigest` in a loop over 256 shares of
3,072 bytes, in thread CPU time on a shared AMD EPYC with AVX-512 and SHA instructions.

### Extents of release 0.1.0

Under `data_pieces = k`, release 0.1.0 cut each share into k pieces and two Reed-Solomon parity pieces, on k+2 nodes. Keep the
setting in an upgraded cluster: it tells how to read, repair and recover those extents and backups. It has no effect on new ones.

```text
piece:  row of the code (1) | data (page_bytes / k)
```

A read of such a share asks k nodes. Repair reads k pieces, checks them against the digest of one more, and computes a new
parity piece. Two nodes whose ids differ by a multiple of 250 never hold the same extent of this kind.

### Finding what to repair

Each shard's leader lists a node at once when its incarnation changes, and otherwise every 8 ms times its extents on
that node, but at most every 2 s: every 20 s for 2,500 extents. It lists 16 of the nodes without an extent every 2 s.

The leader then has nodes copy missing shares from their peers, for up to six extents at a time in each provider. The extents
that can lose the fewest pieces come first. Among them the newest data extents do, since the sweep frees the oldest meanwhile.
Copies and stripes are checked against the directory. If the directory lacks the digests of a copy, or all copies lack
a share of the batch, the node reads each share from one peer and its SHA-256 digest from another, and stores it only if they agree. The sweep
rewrites what only one peer has. A node of a release before 0.4.0 copies that unchecked.

| Situation | What happens |
| --- | --- |
| A node returns late, empty, rolled back or corrupted | It copies what it lacks of each extent that is short of committed shares or differs from a peer's copy, or from its column of a stripe. |
| A node is unreachable for `node_replacement_seconds` (60), or drains | A spare copies each extent. The directory names the spare only once it holds every committed share. Without a spare, an unreachable node's extents lack one piece, and the sweep rewrites those of a draining node. A spare that has been unreachable that long counts as none. |
| Two pieces of an extent share a machine | One moves to a spare. If the provider has too few machines for the stripe, the sweep rewrites it in a narrower layout. |
| The leader changes while a node is down | The delay continues from when the old leader first opened an extent without that node. |
| A node holds an extent that was released or moved | The leader deletes it there. |
| Two peers disagree on a share, or no subset of a batch's pieces has its digest | The sweep rewrites that extent and all older ones, and the gateway reports the forging node if it reads a forgery. |
| Every copy of a share, or it and two more pieces of its stripe, are gone or stay unreachable | Its page is quarantined. Its records give 503 `page_unreadable`, and can be overwritten or deleted. Until then, or until a copy returns, the extents of its four shares stay at all providers. If the nodes are silent, fetches give 503 `overloaded` for about the first 5 s of their silence. |

A spare is the node with more free space of two drawn from the whole provider. Spares also take the
new copies of a node that is down or low on space. A round reads from as few nodes as hold its shares,
so these scattered copies add no requests while a node of the shard's arc has the same shares.

`repair_mib_per_second` limits what each node sends for repairs. Lower it where latency matters more than repair time, and raise it
for larger nodes with CPU and bandwidth to spare. scaling.md has the runs on separate machines.

`vadelma status` shows the repair backlog: the extents that lack a copy. After the loss of two nodes it falls slowly
at first, since every extent gets one piece back before any gets both; `vadelma_extents_repaired_total` shows that progress. A drain
does not end while its node has an extent with a quarantined page. To replace a disk, stop
the node, empty its data directory, start it, and wait until the cluster is healthy.

### Full disks

Nodes report their free space with every reply, and each shard sizes itself by the fullest provider. The nodes of one machine
count together, since they hold only one copy or piece of an extent. The bytes that a drain or a narrower layout has yet to add count as used.
Shards share the spare space in proportion to their size, and one that a split created counts as at least average.

| State | Effect |
| --- | --- |
| The disks would not hold `space_factor` times the live pages | The sweep lowers the factor, as far as 1.75, and so writes more. Disks settle at about 91% full. |
| They would not hold a factor of 1.75 | Stores get 503 `disk_full`, which `status` reports. Fetches and deletes go on, and the sweep may lower the factor to 1.25. A freshly loaded store may reach this at 60% full, since it grows even if it is only read. |
| A node is below its reserve | It reports low space, and new extents prefer other nodes. When a provider has too few nodes with space, stores get 503 `disk_full`, and fetches that miss the cache wait whenever a swept extent awaits deletion. An idle shard keeps sweeping. |
| A node has less than two segments left | It rejects writes. When a provider has too few nodes that accept them, deletes are refused too, and so are fetches that miss the cache once the shuffle pool is full. Nothing is lost. |

The reserve is a sixteenth of the node's shares, and at least `reserve_bytes`. A node under 4 GiB
reserves a quarter of its shares, up to 16 segments. One segment for compaction and one for each stream but `PADS` are added to either.

Plan for disks that are at most 88% full in steady state, and give each node a `capacity_mib` if
several share a file system. Refusals of stores end when you delete records or add space. The last
state arises when another program fills the file system, and ends when space is added.
Only a change of `capacity_bytes` needs a restart.

A drain is refused if the remaining nodes cannot hold the provider's shares outside their reserves, and a split if they cannot also hold
a second copy of the moving records. Add space or delete records, and repeat the command. Fewer machines may need more bytes: three copies
take twice the space of 4+2, and within one operator, extents move in their present layout. Leave room for the stores that arrive meanwhile, and check a PostgreSQL server's space yourself.

### The backup

Each shard's leader writes the shard's Raft log, and from time to time a full backup, to the providers. Backups are ordinary
pages: sealed, split into four shares, and stored in three copies at each provider. Their extent names and labels derive
from the keys, so the keys and the providers are enough to find them.

| Property | Value |
| --- | --- |
| Log period | One batch every 50 ms while the shard answers requests of any type, and an empty one after the last. |
| Deletes | Acknowledged only once backed up, and once two providers hold a later batch or a marker. That usually adds up to two periods and one write. |
| Stores | Acknowledged at once, unless the backup is more than 0.9 s behind; then they wait for it. |
| Fallback batches | While a batch takes three times the usual latency or has failed, its log entries and later ones are also written through one other provider, at the same period. Log entries applied more than 0.3 s after a provider fell silent go into one only if a write waits for them. |
| Placement | The backed-up Raft log moves to other nodes when one of its nodes is unreachable or its quorum waits for a slow one. |
| Data extents | Deleted only once the backup no longer refers to them, with the same wait as a delete. |
| Full backups | At each new leader; when the backed-up Raft log has twice the pages of the last one; after a key rotation; when a copy is incomplete or its node drains; and every quarter of the erasure deadline. One is written at under 1 MB/s, about 90 s for a million records, unless the log cannot continue without it. While a copy is missing, the rate rises to finish in 90 s, and the next starts within 3 minutes. Each one that a fault aborts doubles the rate of the next, up to 8 times. |
| Old backups | Deleted within seconds of the next full backup. They hold pad seeds and tags of deleted records. |
| Failing full backups | Once three have failed while the backed-up Raft log exceeds 8,192 pages plus 16 full backups, it stops, and writes are refused until one completes. Fetches are served, so `/readyz` succeeds, and `status` is degraded and names the shard. No key that the backup needs is retired, and `erased_before` does not pass its last full backup. |

A fallback batch lets a committed write get its answer although a provider has just become silent. The leader keeps 64 to 512
pads durable at each provider, enough for about eight batches. Each page of a fallback batch takes three of them, once, and sends
only its closing share. The trailer counts as a page. Recovery still needs all four providers. While the log is late and under half of those pads are
left, or three providers are late, deletes are not proposed, and are refused at their timeout.

A provider can tell backup extents from data extents by their write pattern. Each extent has its own pool of 32
pads, so shares that leave together belong to different pages. Backup pages hold no record, and their size follows the
volume of traffic, which providers see anyway.

The credentials, the membership and the shard map are backed up at each change, as sealed copies on three nodes of each provider, listed every 2 s, read every minute and
replaced every quarter of the erasure deadline. While a node has no copy or an outdated one, `status` is degraded, and `safe-to-stop` refuses the other nodes of its provider.
A revocation or change of members is acknowledged once two providers hold it. With fewer it still takes effect at the gateways, but answers 504,
and the gateways keep retrying the backup.

### What a split shows

The copy is ordinary fetches and stores, with their cover, decoys and delays, and the child's labels and pads are its own.

- Providers see that a split runs, which shard is the parent, and about how much data moves.
- During the copy, every store and delete of the parent causes the same traffic in the child, and so does a quiet parent's miss. For a record
  outside the class, the child logs zeros of the same size and stores nothing (`SplitWriteLeakageTest`). This cover pauses while the copies of
  clients' changes have a backlog, and while a gateway runs release 0.3.0.
- From the cutover on, providers see which shard serves a request, as in any cluster of several shards.
- Like an export, the copy reads many live pages in a short time.
- A provider that knows which read fetched a record names the child's flush that holds it 5% of the time, among 48 flushes of a child
  of 4,000 records (`SplitLeakageTest`, limit 15%). It can often name the log batch, which no fetch reads.
- A new child hides as little as any shard of its size. The records that it gets first have the shortest delays.

## Security

### What a provider sees

| Request | Fields |
| --- | --- |
| put | an extent label, an owner value that groups one shard's extents, a stream (log, log pads, data or backup), and sorted labels with shares of one size |
| get | sorted labels |
| delete | the labels of whole extents |
| probe, listing, repair | an owner value or extent label, and the provider's own nodes |

It also sees the time of each request and the gateway that sent it. Labels, owner values and
request ids differ between providers. `cluster start --request-log` makes each node log its puts,
gets and deletes.

| Mechanism | Hides |
| --- | --- |
| Fixed-size pages | record sizes |
| Cache | which labels belong to popular records |
| Read-once labels | that two fetches were of one record |
| Write-ahead log | which label holds a store: no fetch reads a log page |
| Shuffle pool | which flush holds a store, or what a read retired |
| Pad pool | which labels at two providers form a page; three in four shares are older than their page, in backups too |
| Floors | which of at least 8 reads, or 8 log pages, is real |
| Log padding | which two pages of a busy shard's log batch hold one record |
| Store cover | whether a quiet round was a store or a cache miss |
| Sorted requests | which read is real; labels also decide a share's node and the order of gets |
| Fragment spreading | which reads are fragments of one record |
| Decoy reads | which of two closing shares of one age a cache miss needs, and which such pair is a miss |
| Staggered reads | which labels at two providers form a page that no client waited for |
| A refill order for each provider | which labels at two providers form a page that a new leader reads again |
| Write-order sweep | when a record was overwritten or deleted |
| Dead-page reads, as decoys and in the sweep | which pages hold only overwritten records |

No configuration file can switch one off. Lowering `cache_mib`, `relocation_floor`, `space_factor`, `pad_pool_fraction`, `min_pad_pool_size`
or `round_delay_micros` weakens them. In extents that release 0.1.0 wrote, a closing share has its store's exact time until the sweep converts them.

### What still leaks

- **Volume and rate**, the number of shards, and which gateway wrote an item. Only a quiet shard hides whether an operation was a store or a miss.
- **The rough age of a miss.** A record is flushed within the shuffle pool's delay of its store or miss. Someone who knows that time and the
  time of the next miss names its retired label about one time in four. That label is never used again.
- **A neighbour's delay.** Records that are accessed within a few rounds share most of their delay, so whoever identifies the flush of one
  can narrow down those of the others. No test models that.
- **Retired labels, to two providers that combine their request logs.** Those of cache misses are paired up to twice as often as by chance.
- **Which log batch holds a store**, to whoever knows its time. Popular records are stored often, so at 100 operations per round about a quarter
  of all log pages hold one of the most popular 1%. Nothing shows which.
- **That two pages of a log batch may hold one record.** Up to 4 fragments share a batch, so such a guess is right up to 2% of the time. It is right
  more often at the start of a burst, and on a quiet shard whose stores mostly have several fragments.
- **The size of a large record.** One of more than 32 fragments makes log batches and a quiet shard's rounds larger.
- **Overwritten records, in part.** A retired label's history raises the probability that its page was dead to about twice chance.
- **Which requests are the directory backup.** Only `recover` reads its extents, and a new leader those of release 0.3.0. Both ask all providers for the same slots. They hold the encrypted
  directory and no records, and their volume follows the size of the Raft log.
- **When credentials change, and their total size** in shares. Each provider holds whole encrypted
  copies of them, and sees the gateways read those every minute. The same holds for the membership and the
  shard map. Two gateways may send the same put of one copy.
- **That a shard is being split**, and about how much data moves.
- **While pages are quarantined**, their extents are deleted out of order.
- **After a change of leader**, recent log pages and recently read labels are read once more, real and cover alike, in random order.

### Faulty providers

A provider can delay, reject, withhold or corrupt its replies on purpose. These cases are tested in virtual
time, by `ReadRetryLeakageTest`, `WriteRetryLeakageTest`, `PoolDelayLeakageTest` and `InducedLeakageTest`:

| A provider | The gateway | So no provider learns |
| --- | --- | --- |
| Rejects a get, or withholds or corrupts shares | Checks each share's MAC on arrival, and retries only that share | Which reads were cover |
| Stalls or rejects a put on a quiet shard | Repeats the round whatever it held | Whether it was a store, or where that closed |
| Omits extents from listings, reports forged shares or low space, fails log batches, or withholds a share until its fetch times out | Keeps each delay of the shuffle pool, and logs entries again if needed | Which flush holds a store or a miss |
| Causes rewrites or stalls log batches, and then cuts off the leader | Marks those pages in the directory, and subtracts them from the ages of inherited entries | The same |
| Reports low space | Keeps staggering reads; the sweep reads the deferred shares that it passes | Which retired labels form a page |
| Withholds shares, and then cuts off the leader | Retries all their pages, live or dead | Which of them are dead |
| Falls silent | Writes the log entries of the next 0.3 s in fallback batches, whatever they hold | That a delete waits |

These still leak. The first and the faster sweep are measured, and `InducedLeakageTest` shows those of dead pages and low space:

| A provider | Leak |
| --- | --- |
| Delays a log batch and times clients | It learns which stores the batch holds, but names a store's label only by chance. |
| Delays or withholds one share, and times clients | It learns whether a client waited for that share. |
| Withholds a share until the sweep passes it | It learns whether the page is dead, because only a live page keeps its extents. The read of a dead page was cover. |
| Fails the reads of over 2,048 pages of a shard | The oldest are retried at all four providers, and the other three can tell some staggered reads among them. |
| Reports low space during a key rotation or an erasure | If the log is outdated, the whole shuffle pool is flushed early, which shows the stores and misses just before. |
| Reports forged shares or little space | The sweep runs faster. Delays count retired pages, so they span as many pages but less time. With forgery reports, a chart is confirmed [no more often](growing-pool.md#a-faster-sweep) than without. |
| Falls silent while a commit takes over 0.3 s | A fallback batch shows another provider that a write waits. |

### Lying nodes

One node of a provider can falsify every reply without stopping a shard or a recovery. `LyingNodeTest` checks that in
virtual time, and on a running cluster for invented extents. A node that acknowledges shares and discards them counts as
that provider's one lost disk.

| A node reports | The gateway |
| --- | --- |
| An extent that the directory does not know | Believes it only if another provider lists it too, or the node lists one of its shares. Either takes a guess of at least 80 bits. For random labels it logs "lists extents that no gateway wrote"; replace that node. |
| A long listing | Reads at most 65,536 extents more than the directory has. |
| Its used and spare bytes | Counts no negative size, and no more used bytes than the node's peers have together. |
| Restarts | Lists the node at most 4 more times a second, after a burst of 8. |
| Lost shares | Repairs at most 2 of its copies at a time, and closes one open extent per 30 s for it, after a burst of 16. |
| That its repair sources disagree | Starts at most 3 sweeps for it, and then 3 per erasure deadline. |
| A finished repair | Compares the node's labels with the directory before it replaces another node. |
| Backup shares, or none, during `recover` | Authenticates each page, needs two providers to count a page as lost, and continues without one node of each provider. |
| A reply of the wrong type, count or size | Closes the connection. A frame holds at most 32 MiB, and a share 512 KiB. |
| An error text | Cuts it off, and replaces control characters before it reaches a log. |
| Endless rows or notices, as a PostgreSQL server | Closes the connection after 256 KiB plus twice the requested shares, or 8 MiB more for a listing. An error or a notice counts as 4 KiB more. |
| A false length or an unrequested message, as a PostgreSQL server | Closes the connection before the driver reads a message that is over 1,025 KiB, is not filled exactly by its fields, is a notification or has an unexpected column type, and after 16 KiB of parameters. A URL that would bypass this is refused. |

The limits on rates start again with each leader. These cases remain:

- A node that keeps denying its copies of the backup causes full backups for up to a third of the time, unless its provider
  has a spare node.
- A node that answers slowly slows `recover` down. Stop that node.

### Measured results

Workloads are generated, and 24% of their operations are stores. Settings are the defaults, with a `cache_mib` of 5% of the records, and
scoring starts once the sweep runs. Above 20,000 records, pages and records have a sixth of the default size. Most figures in the tables
were measured with a shuffle pool of 1/40 of the records' bytes, a little below the default of 1/32.

#### Confirming a fetch

The production shard code on 3.75 million records with Zipfian popularity, in virtual time, with three nodes per provider. Each figure is the
higher of two runs, with seeds 8 and 9, on which nothing was tuned. With the default pool and seed 1, no row with a limit is higher.

| Operations per round | 1 | 5 | 30 | 100 | Chance | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| Confirming the fetch of one record | 0.003 | 0.008 | 0.005 | 0.002 | 0.001 | 0.012 |
| Confirming the fetch of a chart | 0.029 | 0.052 | 0.071 | 0.073 | 0.001 | 0.10 |
| The same, at 1% false positives | 0.23 | 0.37 | 0.49 | 0.47 | 0.01 | 0.50 |
| Naming a chart's previous access | 0.001 | 0.002 | 0.004 | 0.003 | under 0.0001 | 0.02 |

- *Confirming* is the true-positive rate at 0.1% false positives, for a provider that knows the time of a store. It scores the misses that follow a
  store, among the fifth with the shortest interval since the previous store or miss, or for charts the half.
- A *chart* is 32 records of one shard that are always stored and fetched together. Charts hold a tenth of the records, and each is accessed
  about twice per sweep period. Their requests come on top of the stated load.
- *Naming* needs no side knowledge. It picks one of all bursts of requests in the last sweep period.
- The attacker learns the distribution of put times from half of the ground truth. A sample is one provider's view of one fetch, and each run
  scores at least 29,000 for records, 8,000 for charts and 4,000 for naming.

On 1,000,000 records, which the tests check, the highest figures with seed 1 are 0.008 for a record, 0.060 for a chart and 0.011 for naming.
These figures and those above were measured with independent delays. With the shared ones, on 1,000,000 records at a load of 30, a
chart is confirmed 0.029 of the time, or 0.25 at 1% false positives, and named 0.006.
The first two limits also hold on 200,000 records. The limit for naming applies there too, and **is not met**: the score is 0.038 at a load of 30.

#### Linking labels

These tests get the providers' request logs and files, and the knowledge in their name. They are also told the boundaries of rounds, the sweep's
position, which gets are the sweep's or a refill's, each label's stripe, and which share a reconstruction rebuilds. Classifiers train on one
half of the ground truth and are scored on the other. Pair and popularity tests score the 500 most confident guesses, so their standard error
is up to 0.02. Each figure is one run with seed 1 and six nodes per provider. The suite prints further variants.

*Quiet* is one sequential client on 20,000 records. *Busy* is Zipfian, on 200,000. *Large* makes 2% of the records 64 KiB. *Hot* gives one of
20,000 records half of all stores. *Chance*, as a limit, is a uniform guess within the log batch, plus three standard errors.

The busy workload, in virtual time:

| Operations per round | 1 | 5 | 30 | 100 | Limit |
| --- | --- | --- | --- | --- | --- |
| Label to record by two known times | 0.187 | 0.250 | 0.244 | 0.144 | 0.33 |
| The same, for the worst interval | 0.187 | 0.270 | 0.249 | 0.144 | 0.38 |
| The same, the 500 best guesses | 0.186 | 0.340 | 0.340 | 0.182 | 0.40 |
| The same, after changes of leader | 0.116 | 0.290 | 0.302 | 0.136 | 0.40 |
| The same, on 1,000,000 records | 0.250 | 0.292 | 0.314 | not run | 0.50 |
| The same, ranked by posterior | 0.240 | 0.367 | 0.465 | 0.275 | 0.60 |
| Retired labels, two logs pooled | 0.027 | 0.043 | 0.069 | 0.029 | 0.12 |
| Those of cache misses, with a trained classifier | 0.186 | 0.202 | 0.130 | 0.045 | 0.27 |
| Chance, for a label of a miss | 0.125 | 0.125 | 0.078 | 0.027 |  |
| Labels of a refill, two logs pooled | 0.009 | 0.013 | 0.023 | 0.020 | 0.27 |
| Label to record by a known store time | 0.035 | 0.040 | 0.045 | 0.039 | 0.10 |
| The same, for a provider that closes nearly half of the log | 0.064 | 0.062 | 0.063 | 0.052 | 0.10 |
| Label of a store, by delaying its put | 0.125 | 0.125 | 0.063 | 0.038 | chance |
| Its chance | 0.125 | 0.125 | not recorded | not recorded |  |
| Label to the most popular 1% of records | 0.020 | 0.026 | 0.140 | 0.170 | 0.35 |
| The same, within a log batch | 0.031 | 0.082 | 0.185 | 0.269 | chance |
| Its chance | 0.031 | 0.081 | not recorded | not recorded |  |
| Two versions of one record | 0.000 | 0.000 | 0.000 | 0.000 | 0.05 |
| The same, in the log | 0.000 | 0.000 | 0.006 | 0.014 | 0.05 |
| Two fragments, read up to 8 rounds apart | 0.004 | 0.010 | 0.020 | 0.016 | 0.05 |
| Two fragments, in the log | 0.006 | not run | 0.016 | 0.020 | 0.05 |
| The same, for a provider that closes nearly half of the log | 0.004 | 0.014 | 0.020 | 0.020 | 0.05 |
| A log page and its flush | 0.000 | 0.000 | 0.000 | 0.000 | 0.03 |
| Log labels, two logs pooled | 0.004 | 0.004 | 0.004 | 0.004 | 0.05 |

The full suite exits with 1, because it misses the limit for naming on 200,000 records. Most other limits are above chance, so a passing row
does not show that nothing is linked. `KnownLeaksTest` holds three attacks to chance on 12,000 records, as expected failures.

Popular records within a log batch come close to their limit by design; at a load of 5 it is 0.091.
A second, smaller test confirms a chart 0.054 of the time at a load of 100, against a limit of 0.10.

On real clusters of 27 processes:

| Test | Run | Success | Chance | Limit |
| --- | --- | --- | --- | --- |
| Label to the hottest record | hot-quiet, hot-busy | 0.000, 0.000 | 0.00013, 0.00011 | 0.22 |
| Label to the most popular 1% of records | busy | 0.146 | 0.060 | 0.35 |
| Label to a page of overwritten records | busy | 0.122 | 0.063 | 0.27 |
| Label to record by a known store time | quiet | 0.036 | 0.028 | 0.10 |
| Label to record by a known fetch time | quiet | 0.122 | 0.125 | 0.20 |
| The same, just after a change of leader | failover | 0.093 | 0.125 | 0.20 |
| Label to record by two known times | quiet, busy | 0.160, 0.126 | 0.125, 0.025 | 0.33 |
| Store or miss, with the client's latency | quiet | 0.290 | 0.257 | 0.42 |
| Two versions of one record | quiet, hot-busy, busy | 0.000, 0.000, 0.000 | 0.00001, 0.00002, 0.00003 | 0.05 |
| An item and its relocation | quiet, busy | 0.002, 0.000 | 0.00007, 0.00001 | 0.03 |
| Two fragments of one record | busy, large-quiet, large-busy | 0.020, 0.006, 0.018 | 0.000, 0.00026, 0.00001 | 0.05 |
| The same, read up to 8 rounds apart | busy, large-quiet | 0.020, 0.014 | 0.000, 0.00030 | 0.05 |
| Labels across providers, by disk order | quiet | 0.00001 | 0.00001 | 0.001 |
| Live labels, two logs pooled | quiet, busy | 0.00006, 0.00001 | 0.00005, 0.000 | 0.002 |
| Retired labels, two logs pooled | hot-busy, busy | 0.036, 0.027 | 0.033, 0.022 | 0.12 |
| Backup labels, two logs pooled | quiet, busy | 0.011, 0.007 | 0.00010, 0.000 | 0.05 |

#### Exact checks

| Check | Method |
| --- | --- |
| No id or content at a provider | Markers are searched for, plain and as UTF-16, hex and Base64, in all provider files and logs and in a heap dump of one node of each provider. The leader's heap is the control. Off-heap buffers are not dumped. |
| One item size | All puts, backups included |
| Shares and labels look random | Chi-square tests of bytes, byte pairs and consecutive shares, with all-zero records and sequential ids |
| Nothing common to two providers | Labels, extents, owner values and request ids |
| Requests are sorted | All puts and gets |
| No label is written or read in two rounds | For each label of every workload. One more read is allowed for each change of leader, and for each failed read of that page. A read may rebuild its stripe once. Any other retry may send only the gets that were omitted. |
| Log puts show only times and volumes | `LogBatchLeakageTest`: stores with equal arrivals and pages, but other fragments or ids, give puts of equal time, size and provider. A record's positions in a batch are uniform. |
| Hedges and repair do not select labels | With 2% of requests delayed and one node restarted, both repeat or rebuild whole requests |

Each mechanism also has a control run with it switched off, in which a test must exceed its limit.
[journal/log-leakage.md](log-leakage.md) and [journal/growing-pool.md](growing-pool.md) have those figures.

### Running the suite

```sh
./vadelma verify leakage --small --dir /dev/shm          # small runs and their controls
./vadelma verify leakage --dir /dev/shm                  # adds the full-size runs
./vadelma verify leakage --runs 'busy-at-(1|5)'          # only the rows of these runs
./vadelma verify leakage --large-shard --parallel 1      # 1,000,000 records; set VADELMA_OPTS=-Xmx26g
./vadelma verify leakage --deployed-shard --parallel 1   # 3,750,000 records; -Xmx14g, 15 to 40 minutes a load
./vadelma verify leakage --workload quiet --without pad_pool   # every test on one run, no limits
./vadelma verify leakage --workload busy --set round_delay_micros=3000   # with other settings
./vadelma verify leakage --workload busy --virtual-load 10,30   # in virtual time; 4 GB of heap each
./vadelma verify leakage --workload charts --virtual-load 30    # like traced, lying, log_cap and refill, only in virtual time
./vadelma verify leakage --cluster DIR/cluster.json      # exact checks on a local cluster's request logs
./vadelma verify leakage --provider-logs p0 --provider-logs p1   # the same on copied logs
./vadelma verify leakage --part 3/20 --parallel 1        # one of 20 machines; -Xmx14g
```

`--part` divides the runs of any size among machines. The suite passes if every part exits with 0.

Each `--provider-logs` directory has the request logs of one provider, as `NODE.jsonl` or `NODE.jsonl.gz`.
Include all its nodes if repair ran, or a missing node's repair reads count as a gateway's. The check for common identifiers needs two providers.

`--parallel` sets how many clusters run at once. Add `--had-faults` to a check of existing logs if a node failed or
lagged, or a leader changed, while the logs were written; repeated reads are then not checked. `--seed`
fixes the workload; keys, pads and timing are always fresh.

The ground truth and the switches are reached only through the main class
`com.vadelma.vault.verification.instrumentation.InstrumentedGatewayMain`. Never run it with real data.

| System property | Effect |
| --- | --- |
| `vadelma.truthDirectory` | Writes which record each label holds; one shard only |
| `vadelma.disable` | Switches off mechanisms, such as `CACHE,PAD_POOL` |
| `vadelma.delayFraction` | Sends this fraction of provider requests 200 ms late |

## Performance on one machine

**The goal of 66,000 `hospital` operations/s at a p99 of 25 ms is not met.** 20,000/s held that limit in two of three runs of 120 s,
and no rate has held it in all three. scaling.md covers separate machines, and benchmarking.md defines the workloads.

The figures are those of release 0.3.0. A delete of release 0.4.0 waits for one more backup batch of 50 ms.

### Method

Three gateways, three shards, six nodes per provider and the load generator share one virtual machine with 32 vCPUs (AMD EPYC)
and one virtual disk. Its host has other tenants. Settings are the defaults, and `bind-cpus` gives gateways and provider nodes separate vCPUs.
A run is *void* if the hypervisor withheld over one core on average; † marks its figures. Pairs are fetch / store.

```sh
./vadelma cluster start --dir DIR --cache-mib 10
BENCH='./vadelma bench --cluster DIR/cluster.json --records 310000 --http2'
$BENCH --workload uniform --clients 1024 --warmup 24 --duration 5
tools/bench/bind-cpus DIR
$BENCH --reuse --rate 20000 --warmup 24 --duration 120
```

### Sustained load

Three new clusters of each release alternated, and cells give each run or their range. No run had an error or a wrong answer, or lost over 0.4 cores to the hypervisor.

| `hospital` at 20,000/s | Release 0.3.0: 120 s in steady state | Release 0.1.0: 60 s before steady state, three nodes per provider |
| --- | --- | --- |
| Fetch p99, ms | 15, **31**, 17 | 158, 81, 99 |
| Store p99, ms | 15, **43**, 20 | 354, 159, 175 |
| Delete p99, ms | 69, 93, 70 | 409, 215, 248 |
| Median, fetch / store, ms | 5.7–6.7 / 7.9–9.3 | 8.8–10.6 / 11.9–17.8 |
| Nodes' CPU time per operation, µs | 517–536 | 372–391 |
| Disk writes per operation, KB | 15.9–16.5 | 17.9–19.0 |
| Network traffic per operation, KB | 23.5–23.9 | 23.5–24.0 |
| Stored bytes per live byte | 28–29 | 59–60 |
| Hit rate | 0.73 | 0.80 |

The medians miss their target of 4 / 7 ms. The same clusters gave these **windows of 4 to 6 s**:

| Measure | Result | Target |
| --- | --- | --- |
| `uniform` at 8,000/s, p99, ms | 19 / 20, 19 / 16, 33 / 47 | 25 at 20,000/s |
| A plain client with bursts and growth at 20,000/s, p99, ms | 16 / 17, 21 / 30, 16 / 17 | 25 at 50,000/s |
| A chart of 32 uncached records at 20,000/s, ms | Median 15; p99 740, 36, 87 | p99 30 |
| Cores per shard at 1,000/s | 2.0 | 1 |

### Saturation

The *peer* is the same XOR split over four replicated PostgreSQL 18 groups, without unlinkability. Each system ran three times, alternating, with
`--clients 1024 --no-conditional` and without `bind-cpus`. **Windows are 15 to 20 s, directly after loading.** Cells are thousands per second.

| | Release 0.3.0 | Release 0.2.0 | Peer | Target |
| --- | --- | --- | --- | --- |
| `hospital` | 50.1†, 53.6†, 62.5 | 62.9, 65.1, 74.4 | 44.1†, 37.1, 46.2† | Twice the peer |
| `uniform` | 16.7†, 21.1, 28.8 | 30.7, 23.0, 27.4 | 24.5, 41.1†, 24.7† | The peer |
| Loading a new cluster | 16.2, 20.1, 17.7 | 15.9, 17.0 | 13.3, 13.2, 13.7 | 50 |
| `import` into a new cluster | 21.2, 17.3†, 19.3† | | | 50 |

**No target is met.** By the medians, void runs included, `hospital` reaches 1.2 times the peer's rate and `uniform` 0.9 times.
While the disk is fast, `uniform` runs at 31,000/s in both releases. `hospital` is then a tenth slower than in 0.2.0: the
shuffle pool takes more of the cache's memory, which lowers the hit rate from 0.78 to 0.73.

With three nodes per provider, `hospital` saturates at 42.3, 34.2 and 35.1† thousand operations/s, and writes 23 to 24 KB for each.
The baseline, commit 92aee72, alternated with those runs and reached 25.0, 17.1 and 18.5†.

No valid run compares the peer at the 25 ms limit. At 5,000/s it missed the limit in three void runs of 90 s, in each of which the disk stalled.

### Faults and overload

Three clusters ran `hospital` in steady state. The faults came at 14,000/s, which is 70% of the sustained rate above. No answer was wrong.

| Event | Result | Target |
| --- | --- | --- |
| Each provider node pauses for 200 ms, 1% of the time, for 30 s | p99.9 of 27 / 38, 28 / 40 and 28 / 40† ms; no error | 50 ms: met |
| A gateway gets SIGKILL; `--retry` | One second with a p99 of 0.9–1.1 s†, and 28–31 ms† two seconds later; no error | Within the limit after 3 s: not shown |
| It takes its shard back | One second with a p99 of 247†, 352† and 311† ms; no error | No spike: missed |
| Twice the saturated rate for 10 s; `--retry`; two runs | Goodput of 78,000 and 79,000/s, against 61,000† and 65,000† with 1,024 clients. Stores are 26% of it. | Under 10% lost: met |

The p99 of a single second includes deletes, and is 23 to 30 ms before the kill. Under overload, 1.1 to 1.4% of the operations were finally refused.
The generator then sent up to 5 s late, so part of the excess waited there and not at the gateways.

### A shard of full size

`tools/bench/large-shard --rate 20000 --warmup 40 --duration 30` runs one shard of 3.75 million small records on the same kind of machine.
These are three alternating runs of each release, **after loading and before steady state**. A timeout cut four of the windows to 5–25 s.

| p99, ms | Release 0.2.0 | Release 0.3.0 |
| --- | --- | --- |
| Fetch | 59†, 43, 35 | 13, 14, 14 |
| Store | 73†, 52, 41 | 15, 17, 17 |
| Delete | 153†, 109, 95 | 66, 69, 69 |

### What limits the rate

| Resource | Capacity | `hospital`: cost, and operations/s at the limit | `uniform` |
| --- | --- | --- | --- |
| Disk, in its slow state | 440–570 MB/s | 12 KB: 37,000–48,000 | 33 KB: 13,000–17,000 |
| Disk, in its fast state | over 1,000 MB/s | over 83,000 | over 30,000 |
| CPU of all nodes | 32 vCPUs | 260 µs (target: 150): 123,000 | 620 µs: 52,000 |

**The disk sets the p99, and most of the spread between runs.** At 36,000/s it was in its slow state in half of all windows. A write then takes
0.8 to 13 ms instead of 0.3, and 18 to 100% of the stores take over 20 ms. It also stalls for seconds at over 100 ms a write, and requests then fail.
The CPU profile is flat, and its largest part is the fixed cost of each request to a node.
`vadelma_stage_seconds_total` shows where requests wait on your hardware.

The journal has [every run with its options](one-machine-runs.md), [the peer's](peer-comparison.md), and the
[disk and CPU profiles](shared-disk.md).

## Scaling and sizing

A cluster of 344 cores holds 60 million records and serves 209,000 `hospital` operations/s, but **not within the goal of
50 ms**. The figures were measured before release 0.4.0, whose audit log and write-ahead log are larger. performance.md covers one machine.

### Method

The machines were shared virtual machines with 4 GiB per vCPU: 8 vCPUs for a gateway or load generator, and 1 for a provider
node. Their hosts usually withheld under one core of a gateway (*steal*). The network is a user-space tunnel that takes over a core of each leader.
Unless a row gives it, its round trip had a median of 2 to 5 ms under load, and of 5 to 7 ms in the runs marked †.

Settings were the defaults. Clients used HTTP/2 and the routing key, and did not retry unless a row
says so. Each figure is one run, and pairs are the p99 of fetches / stores. [The journal](full-size-runs.md) names the builds.

```sh
vadelma bench --records RECORDS --reuse --http2 --limit-ms 50 --warmup 20 --rate RATE
```

### Results

**One shard** of 3.75 million records, on three gateways and seven or eight nodes per provider (4+2). Faults are at 6,560/s, and
rows marked ‡ had retries. "Round trip" is that of UDP from the leader: the median, and the worst of 100 in a typical second.

| Case | Result |
| --- | --- |
| 13,125/s in steady state, three runs of 120 s; round trip 5.8 and 24 ms, 0.4 cores of steal | 77 / 96, 79 / 96 and 66 / 81 ms; no error; hit rate 0.75 |
| The same in one run, with 2.5 and 13 ms | 49 / 59 ms |
| 13,125/s while the sweep is idle, three runs; 2.8 and 11 ms, no steal | 28 / 31, 37 / 41 and 31 / 37 ms; no error |
| 20,000/s in steady state, 120 s | 125 / 150 ms; no error |
| Plain client at 10,000/s with `--burst-share 0.25 --turnover 60`, three runs of 120 s | 1,504 / 906 ms with 0.6% refused and up to 3.9 cores of steal; 62 / 74 and 148 / 155 ms |
| Each provider node pauses for 200 ms, 1% of the time; 60 s | 40 / 45 ms, and a p99.9 of 60 / 71 ms; no error |
| 2% packet loss to and from the providers; 60 s | 42 / 39 ms; no error |
| The leader is killed ‡ | No error; waits of up to 2.1 s. The successor's host had a core of steal, and its seconds had 80 to 170 ms. |
| A gateway's return ‡ | No error; waits of up to 0.7 s |
| The leader is cut off from its successor ‡ | No error; no second over 60 ms |
| A provider is cut off for 30 s ‡ | Only refusals; within the limit 10 s after its return |
| One provider node restarts ‡ | No error; no second over 45 ms |
| One machine of each provider is destroyed ‡ | No error; 30 / 35 ms over 330 s; repaired within 7 minutes |
| Two nodes of each provider are lost † | Repaired in 7.5 minutes; 94 / 118 ms over 10 minutes, and 20 refusals |
| Everything is killed and restarted † | First answers after 13 s, last refusal after 49 s |
| Longest task of the shard thread in a minute | 5 to 15 ms of CPU time; 121 ms at a process's first takeover |

**Full size** is 60 million records in 16 shards, on 16 gateways, 3 standbys and 48 nodes per provider (8+2). Figures join the histograms of four generators.
The first three rows are from steady state, after the faults, with 47 nodes per provider. The other loads are `hospital` at 105,000/s, before steady state.

| Case | Result | Goal |
| --- | --- | --- |
| 210,000/s over 10,000 connections, three runs of 120 s; the leaders' round trips were 6 to 14 ms | 175 / 237, 315 / 495 and 190 / 258 ms; 0.11% refused in the second, no error in the others; hit rate 0.75 | 50 ms |
| `uniform` at 105,000/s, 25 s | 103,000/s at 691 / 241 ms; 0.25% refused | 50 ms |
| Stored at providers | 2.4 TB, which is 19 times the records' bytes | 2.6 TB |
| Loading | 121,000 records/s | |
| No fault, 35 s | 55 / 70 ms; no error | |
| Each provider node pauses for 200 ms, 1% of the time; 35 s | A p99.9 of 147 / 213 ms; no error | 100 ms |
| 2% packet loss, 35 s | 91 / 123 ms; no error | 100 ms |
| A round trip of 30 ms to the providers, 35 s | 98 / 113 ms; no error | 80 ms |
| One machine of each provider is destroyed ‡ | No error; 93 ms in the median second; repaired in 7.2 minutes, the backup included | 50 ms; 10 minutes |
| A gateway's machine is destroyed ‡ | No error; waits of up to 3.4 s | 3 s |
| A gateway is cut off from one provider ‡ | No error; waits of up to 7.8 s | 3 s |
| A gateway is cut off from another ‡ | No error; waits of up to 1.7 s | 3 s |
| A provider is cut off for 30 s ‡ | Only refusals; the full rate 3 s after its return | 10 s |
| Everything is killed and restarted ‡ | First answers after 15 s. After 72 s, 0.6% were still refused while the refill ran. | 60 s |
| Correctness | A history of 120,000 calls passed its check. After all these faults, a read-back of all 60 million records found no lost store or delete. | |

A small cluster also lost the power of a gateway and a node, and then of all machines. It served about 20 s after the restart, and its history of 164,000 calls passed.

#### What limits the p99

It follows the hosts' steal time and round trip. At 210,000/s a leader used 3.7 to 4.4 of its 8 cores and the median node 47% of its one, and a store waited 1 to 4 ms for its shard's thread.
The plot groups each 10 s of each leader by the median round trip of a bare TCP handshake. The slowest group had a core of steal, and over half of the windows.

```mermaid
xychart-beta
  x-axis "Round trip, ms" ["under 5", "5 to 7", "7 to 10", "over 10"]
  y-axis "Requests over 50 ms at the gateway, %" 0 --> 16
  bar [0.4, 0.9, 3.0, 14.8]
```

No run had dedicated machines, so it is not shown that they would meet the goal.

### Placement

A provider's nodes form a ring, and each shard places its extents on its own arc of it. The number of
requests in a read round therefore depends on the nodes per shard, not on the size of the provider. The pieces
of a node that is lost or full go to any other machines of its provider, by free space.

### Sizing

These figures are **calculated** from the full-size cluster, for records of 2 KiB and the `hospital` workload.

| Total over all machines | Rule | 60 million | 600 million |
| --- | --- | --- | --- |
| Shards, each with a gateway of 8 cores | One per 3.75 million records, and per 13,000 operations/s | 16 | 160 |
| Standby gateways | One per 6 shards, and one in each zone | 3 | 27 |
| Stored at providers | 19 × record bytes with 8+2; a fifth more with 4+2 | 2.4 TB | 24 TB |
| Provider disk | 1.14 × stored for the reserve, plus the machines that you may lose | 2.9 TB | 28 TB |
| Provider nodes of 1 core and 4 GiB | 12 per shard, or fewer and larger ones | 192 | 1,920 |
| Gateway heap | 8 GiB each, of which the directories, cache, shuffle pool and its copy take 2.3 GB | 152 GiB | 1,496 GiB |
| Gateway disk | 1 GB each, and about 100 bytes per request for the audit log | 910 GB a day at 105,000/s | the same per request |

- The number of shards is set by `init` and raised by a split. Each runs on one thread. Choose it for the highest
  rate that you expect. More shards than the rate needs only add cover traffic.
- One slow gateway sets the p99 of the whole cluster, so give gateways dedicated cores. A store takes three round trips in
  sequence, so the network's tail counts several times. At 13,125/s a leader sends 150 MB/s with 8+2, and 200 MB/s with 4+2.

#### A small store

Up to 3.75 million records and 6,000 operations/s, take `shards = 1` on three gateways, and seven machines of one core for each
provider. A million records of 2 KiB take about 60 GB at all providers together. Three machines per provider also work, with twice the bytes.
