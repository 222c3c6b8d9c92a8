# How the oblivious engine was chosen

## Problem

The engine of release 0.4.0 leaks through the ages of labels: from request logs alone, a test tells at each provider whether fetched records were used
recently (p < 0.0001). It is also [at its limit of speed](time-table-0.4.0.md). Its replacement is a partitioned oblivious RAM, whose traffic follows from volumes and fresh randomness.

This entry has the rejected options, and the faults that a second language model found in the first specification. **Every figure comes from a model or prototype outside
the product**, from before the engine was built. The product differs from the fixes below in places.

[M] is a count of the executable model, [C] a calculation, [R] an experiment of the review and [A] an argument.

## Terms

| Term | Meaning |
| --- | --- |
| block | 1,008 bytes of a record's ciphertext: the XOR of three *pads* and a *closing share* |
| slot, array | One share, sealed to 1,024 bytes; the slots that one job writes, in a secret order |
| rank | A slot's index in the directory |
| partition, level | A range of the 4,096 *buckets* at one provider; one of the up to three arrays of a closing partition |
| step | Moves one block, or none, into the *stash* of a random closing partition. A *blind* or write-only step reads no slots. |
| round | A batch of steps, committed before any of its slots is read |
| dirty, write-back | A block that is only in the write-ahead log; its step |
| job | Reads the unread slots of a partition's arrays, and writes one new array. A closing job also *evicts* the stash into it. |
| window | The steps since the oldest of all closing partitions' last evictions |
| N, T, S | The block count; the steps between two evictions of a partition; the steps between two jobs of a pad partition |
| refresh | A rewrite of all arrays, which erases deleted shares |
| rule 2, rule 7 | A bucket is drawn uniformly, revealed once, and influences nothing visible before that. Jobs finish in the order of their plans. |

## Changes to the first sketch

| The sketch | The problem | Now |
| --- | --- | --- |
| A stash beside the cache | A block that misses again while stashed draws a new partition, so its only durable copy can leave the window. Keeping its partition leaks. | One cache, which pins a block for the whole window. Freeing it at its eviction is a control, and confirms 5.3% of recent fetches [M]. |
| Stable ranks | Arrays can neither shrink nor split, and a pad that is bound during a rebuild is lost. | Jobs renumber, and pads bind in the planned array. That costs about 7 directory updates per step [C] and 70 bytes per record. |
| Every step reads | Loading cost 13.9 random reads and 122 KB per record [M]. | Blind steps: 0.7 and 98, on the same 400,000 records |
| Cover fills a ladder | Cover costs as much as real steps. | Write-backs fill it. `hospital` has no empty steps [M]. |
| A second instance for large records | It saves no bytes, and shows each large access. | One instance |
| A bad slot stops its block | Its fate must not show. | Continue with zeros, and XOR the slot in if it returns. |
| 13x stored | That omits padding (1.25) and slack. | 17.2x with S = N [M] |

## Rejected options

`hospital` on 400,000 records with 5% memory, unless stated [M]:

| Option | Disk KB/op | Random reads/op | Stored |
| --- | --- | --- | --- |
| **Chosen** | 16.9 | 3.25 | 20.3 |
| Slots of 512 bytes | 15.6 | 5.31 | 18.6 |
| Slots of 2,048 bytes: the fallback if random reads fail the gate | 20.3 | 2.00 | 24.9 |
| S = N | 18.0 | 3.27 | 17.2 |
| S = 3 N | 15.9 | 3.27 | 29.2 |
| One small level | 18.8 | 2.94 | 19.9 |
| A single level | 42.4 | 2.39 | 20.8 |
| A single level, 20% memory | 13.4 | 1.86 | 25.6 |
| Chosen, 20% memory | 12.2 | 2.49 | 26.4 |

The others are calculated, in slot writes per step without slack. The chosen design has 12.7.

| Option | Writes | Why not |
| --- | --- | --- |
| Staggered rebuilds that absorb a delta | 10.6 | Pooled logs pair labels. It would save 13% of the disk bytes. |
| The same with independent partitions | about 15 | To stay independent, every provider needs small levels, and every step reads them. |
| All four shares in one hierarchy | 31 | Cost, and a common partition |
| Pads as the levels' dummies | no gain | A block needs a share at each provider for life, so each needs a large array anyway. |
| Dummy reads that prefetch live blocks | 11.7 | The worst case doubles the pinned memory. |
| Reading only the level that holds the block; Cloak's quota per age | about 10 | Level and partition together date the last access. A chart has one age, and overflows any quota. |
| A fixed table of pads, drawn with replacement | 7.7 | Gateways must keep its seed for ever, so three providers hold nothing that matters. |
| Rotating the closing role by partition | 12.7 | Labels pair at 4/3 of chance. Rotate by shard. |
| Size classes | more | Powers of two waste about 44%, and each class needs its own cover. |
| Logging each miss, so that no round is repeated | 16.7 | Cost |
| Burst ORAM's XOR of a path; two-server PIR; two-cloud shuffles | | They need providers that compute. Deferred shuffling is kept, as the lag. |
| Level compression | | The same: the provider would expand dummies. |
| Path or Ring ORAM trees, as in Obladi and Treebeard | no gain | Trees save client memory for a rebuild, and a partition of 55 MB fits. |
| Snoopy | | It scans all data for each batch, inside enclaves. |
| Waffle | | Its bounds on a label's age leave the leak of 0.4.0. |

**A small proved bound saves almost nothing [C].** Let a block prefer partitions that are evicted soon, with a likelihood ratio of at most e^x. Its mean wait falls from 1/2 of the period to 1/(1 + e^(x/2)).
At x = 1 that saves at most 5% of the writes, and a chart's 82 blocks multiply their ratios. A single level matches the hierarchy only at x = 2.8 per block. The one bound worth taking is on overflow:
below 10^-7 per array, for 4% more writes, and it never loses data.

## What the model showed [M]

- **Bytes.** 18 runs on 100,000 records moved real shares: three workloads, three memories, both kinds of pad. Nine runs counted 3.75 million records. No array overflowed.
- **Faults.** Ten seeds checked 1,105,646 answers, with no wrong one, through 409 cold and 305 warm takeovers, 61 recoveries and 1,640 damaged slots. 396 fetches were refused while slots were withheld, and every record
  was readable at the end. Two seeds had no slack, and survived 66 overflows. Of four injected loss bugs the test found three; it found the fourth once a phase of overwrites was added.
- **Leakage.** Three seeds were at chance, and their puts, deletions and retries equalled those of an empty shard. All 11 controls were detected, with two seeds. Keeping a block's partition is confirmed 41% of the time.
- **Not modelled:** latency, Raft, nodes, repair, splits and migration. Those parts of the specification rest on argument alone.

## Serious faults of the first specification, with their fixes in italics

**1. Volumes confirm a chart [R].** The attacker knows when a chart was stored, and sees only the sizes of log batches and rounds. It learns likelihood ratios per shard, and sums them.
Ids are hashed, so a chart's bytes in each of 16 shards are a fingerprint. True positives at 1% false positives, in 20,000 trials of a simulation of the model's size rules, without write-only steps:

| Operations/s per shard | 100 | 1,000 | 6,560 | 13,125 |
| --- | --- | --- | --- | --- |
| 32 records, one shard | 0.10 | 0.07 | 0.04 | 0.03 |
| 32 records, 16 shards | **0.92** | 0.15 | 0.02 | 0.01 |
| 250 records, one shard | 0.03 | 0.03 | 0.04 | 0.05 |
| 250 records, 16 shards | **1.00** | **1.00** | **0.45** | 0.04 |
| 32 records, one shard, still cached | **1.00** | **1.00** | **1.00** | 0.01 |
| 250 records, 16 shards, still cached | **1.00** | **1.00** | **1.00** | 0.02 |

The first row is the old test's case, where the old engine gives 0.25 to 0.49. In the cached rows the attacker also knows the fetch's time, and sees that no burst follows. All charts have equal record counts, which understates the leak.

*While it has had a request in the last 10 s, a shard sends rounds and probes at a constant rate. A round's size follows the mean of 30 s, and rises early only after a whole second of backlog. A burst needs over 256 waiting blocks.*

That gives 0.007 to 0.013 everywhere, except for 250 records on one shard (0.02 to 0.06, and 1.00 if cached). A threshold of 1,024 blocks hides those too.

| Cost | Before | After |
| --- | --- | --- |
| Writes per shard at 50; 500; 1,000; 2,000 operations/s, MB/s | 5; 31; 42; 50 | **37**; 42; 45; 49, and equal above |
| Rounds for 250 records on 16 shards, quiet; at 6,560/s | 4; 4 | 8; 5 |
| Rounds for 32 records on one shard | 5; 4 | 10; 5 |
| Rounds for 250 records on one shard | 8; 5 | 28; 10, or 80; 33 with 1,024 |

Single fetches waited no more rounds at p99.

**2. A provider can test whether a slot is live [R].** It withholds one slot from a job's read, and returns it later. If the slot was live, the leader "first gives the block an ordinary step", in the bucket that the block still has.
The next round read that partition for **106 of 106** live slots, and for 36 of 194 others. That breaks rule 2, and the claim "whatever providers do". The leakage test misses it, since it withholds slots only from rounds.

*A returned slot causes no step. The leader XORs it into the cached block, or into the closing share when a job next carries the block. Drop the entry 14 T later, or after a refresh.*
With that: 25% against 23% in 1,500 trials. Six fault seeds and the leakage test pass.

**3. A refresh needs 68% more space, and can then deadlock [R for the space].** Inputs are released only when the window passes them, which on a quiet shard is in the last pass. With one operation a second, a pad provider went from
2.77 N to **4.63 N** slots, and the closing one from 2.04 to 3.16. Stores are admitted up to 88%, so a provider that is 60% full overflows. The failed job blocks all later ones by rule 7, including the pass that would free the space.
Misses and stores are then refused until disks are added. The erasure timer starts this by itself.

*Run a level 0 pass, and then for each eighth of the buckets: level 2, the three pad providers, and a level 0 pass. Admit stores up to 80%.* The peaks were then 2.89 N and 2.17 N.

**4. Large stores block the shard or are lost [R, A].** A 16 MiB record exceeds the least cache, and at 5% memory the retained log of any shard under 150,000 records. In the model, which disclaims records over 1 MiB, 3 MiB on 1,000 records
was never admitted. It blocked the store behind it, and wrote **8 GB in 10 s** of empty steps. The specification says "staged", but has no such state: staged cells are not dirty, so their extent is released before the record is published and acknowledged.

*Staged blocks are ordinary dirty blocks of an upload entry, which the last batch publishes. `AbortUpload` or a new epoch removes them. The directory itself never moves the minimum retained offset past a dirty block.*

**5. Names reach providers before the directory [A].** They first appear in `Finish` and `AppendLog`. In 0.4.0 an authentic extent that the directory never committed means `recovery_required`.
So every crash during a job stops the shard. If that check is relaxed, a restored directory deletes the same epoch's later arrays as abandoned, and they are the only copies.
Also, a slow batch can commit into a log extent that a refresh has released.

*`Plan`, `RetryJob` and `OpenLog` commit each name before its first put. `RetryJob` releases the previous name. A log extent is released only after `CloseLog`, which follows its last `AppendLog`.*

**6. Nonces and releases [A].** With GCM, nonces repeat in the log and in arrays: a resumed image runs one attempt with other overwritten blocks or missing slots.
*Seal every slot with AES-SIV, and derive the salt from the body too. Delete only after a proven release.* The product's `AesSiv` took 1.6 µs per slot and GCM 0.7 [R], which adds 17 µs per operation.

## Lesser faults

**7. A replica that diverges destroys data silently [A].** No command carries an address. Replicas derive them from the order of dead ranks and dirty blocks, and from T, which depends on a local setting.
After a checkpoint that reorders a list, a new leader carries the wrong slots, which authenticate, and deletes the right ones. The model never loads a checkpoint.
*`Plan` carries the cache's fraction. `Finish` carries a checksum of the outputs' owners, and a replica that disagrees halts. Test a replica that starts from each checkpoint.*

**8. A successor may never be warm [A].** It gets only new batches and rounds, so it needs a whole window: 36 s at the peak, and for ever on an idle shard. Blocks also arrive without their missing-slot references,
so it would evict zeros as good data. *Send a new successor all pinned blocks first, each with its references.*

**9. A cold refill refuses misses for 38 s at 110 MB/s, and 4 s at 1 GB/s [A].** Cluster gateways receive 250 to 530 MB/s, which gives 8 to 17 s. On one machine its 1.6 million random reads take 19 s. Stores fill the cache in about 16 s.
That is no worse than 0.4.0, and cannot be avoided: every stash has blocks from the whole window. But the ban on steps is needless, as the lag bounds the window.
*Read newest first, and serve what is restored. Only jobs wait.* That covers at most 4.5 s at the peak.

**10. Hedges can sustain an overload [A, R].** A hedge reads k+1 times the slots, and a late node is hedged in every round. In the review's model that adds 54 to 106% to the random reads with 4+2, and 105 to 196% with 8+2.
If disks are the limit, all nodes become late. *Keep the guard of 0.4.0: hedge only while k other nodes are not late. Use at most 4+2 for arrays, and allow 16 open rounds.*
A `Finish` at 5 of 6 nodes can also lack a data column for 30 minutes. *The layout records that, and gets reconstruct at once.*

**11. A short outage fills the damage table [A].** With three nodes silent, a round has bad slots in about 30 arrays, so the limit of 64 is reached in 15 ms. The provider then "counts as unreachable", but entries leave only through steps.
*Silence is not damage. At the limit, only a get with a further bad slot waits.*

**12. The leakage test has little power [R].** Keeping the closing partition for 10% of the blocks passes as "chance". So does unpinning 10% at their eviction.
*Add an exact test: two runs with equal requests and different secrets must propose rounds with equal times, sizes and blocks.* It passes, and detects the second defect at 1%. The first needs a direct test that old and new buckets are independent.

**13. The log links a record's cells [R].** Two cells of a batch hold one record 12 to 25% of the time, and 60 to 84% in a quiet shard's batches above 8 cells, which also show the record's size.
The limit of 0.4.0 is 5%, and the requirements forbid this link. *A batch is one item.* Only constant batches would hide the size.

## The tail [R]

A model with node pauses of 200 ms, as the requirements specify, and independent round trips. On the cluster, 11% of the nodes also have 7.5 / 40 ms, as in [engine-prototypes.md](engine-prototypes.md#the-clusters-machines). Cells are p99 / p99.9 in ms, of `hospital` fetches and then of misses, which is `uniform`.

| Round trip, p50 / p99 | One machine, 0.4 / 2 | Cluster, 2 / 16 | With 300 MB/s of bulk, 4.7 / 63 |
| --- | --- | --- | --- |
| As specified, 4+2 | 8 / 9; 9 / 10 | 21 / 27; 25 / 32 | 51 / 72; 64 / 90 |
| As specified, 8+2 | 8 / 10; 9 / 11 | 25 / 33; 30 / 41 | 64 / 89; 80 / 111 |
| 4+2, 16 open rounds | 8 / 9; 9 / 10 | 21 / 26; 25 / 31 | 47 / 69; 60 / 86 |
| and a hedge at twice the usual latency | 8 / 9; 9 / 10 | 19 / 25; 23 / 30 | 44 / 66; 58 / 88 |
| or the read beside the commit | 7 / 8; 8 / 9 | 18 / 23; 21 / 28 | 39 / 57; 49 / 74 |
| or no hedge | **144** / 204; 197 / 272 | **147** / 209; 201 / 277 | 177 / 258; 227 / 354 |

These omit disk queues and the leader's own stalls, which set the cluster's tail. **The pauses are harmless with hedges and fatal without,** so build them first.
Reading beside the commit gains 1 to 11 ms, needs speculative state, and links two fetches after a crash. Committed randomness does not help, since the blocks must be committed too.
Whole copies of the small levels do not help, since level 2 still needs all k nodes.

On a full shard in the model [R], `Finish` takes at most 3.2 ms of CPU time, `Plan` 2.5, and a round 0.19 at p99. All commands take 4% of a thread, on each replica.
A checkpoint has 340 MB. The Raft log grows by about 0.25 MB/s, and jobs' buffers take about 350 MB [A].
