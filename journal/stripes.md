# Stripes

Three copies triple every byte. `data_pieces` ([below](#three-copies-or-erasure-coding)) saved bytes but cut each share, so
every read needed k nodes. Stripes keep shares whole and code across the shares of one batch. That entry rejected this
because a reconstruction reads other pages' labels. It does, but which ones follows from the label asked and from the puts
that the provider received, so it shows nothing about which read was real.

## The code

GB of shares per second of thread CPU time, for 256 shares of 3,072 bytes. Median of seven runs of 0.3 s, on a shared and
busy AMD EPYC, so only the ratios are reliable.

| Step | 4+2 | 8+2 |
| --- | --- | --- |
| Ozone's table-driven Reed-Solomon, both parity rows | 0.42 | |
| RAID-6 P and Q by Horner's rule, in one byte loop | 15.0 | 10.8 |
| The same, with the allocation of and the copy into the puts | 5.5 | 6.0 |
| SHA-256 of the shares | 1.27 | |

Each share has an array of its own, so that all arrays of the loop have the same index. We expected C2 not to vectorize
arrays at different offsets, since they may alias, and did not measure that variant. The Vector API is still an incubator
module. The digest now costs four times as much as the code: about 10 µs per slot of four shares, off the shard thread.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Digests | One per piece is 96 bytes per slot at 4+2, five times the page table. One per column is 384 bytes per batch. A keyed universal hash is faster, but the repairing node would learn the key and could forge as a source later. | One per batch and provider: 64 bytes per batch. Repair reads k columns anyway, and they determine all pieces. The price: a drain reads k columns instead of one, one lost piece rereads its batch, and one stripe beyond repair leaves its batch to the sweep. |
| Finding a share's column | Storing ranks costs 4 bytes per slot in the log, 12 times over in the backup. Computing a rank at each read costs 256 AES blocks per share. A hash of the label needs no state, but fills columns unevenly, so parity grows. | The leader sorts a batch when it first needs it, and keeps 4 bits per share. |
| Finding gaps | Copies are compared with each other, but columns differ. A count alone is fooled by the pieces of a failed batch, or of a column that the node held earlier. | The same pass yields each column's label digest. One listing indexes about 8,192 slots at most, so a new leader of a large shard checks counts at once and digests gradually. |
| 4 and 5 machines | 2+2 fits on four, but takes away the spare that such a cluster had. | Copies on 4, 2+2 on 5. |
| 8 to 10 machines | 6+2 would save 11%, but batches are multiples of 8, so their last stripe would be short. | 4+2 |
| Placement | Rotating all columns makes a round ask up to k+2 nodes. Fixing all of them leaves a spare empty. | Data nodes are fixed per shard, and parity rotates over the rest. With 7 nodes and 3 shards, the fullest node holds 1.04 times the mean; fixed parity gives 1.17 (calculated). |
| Hedges | A reconstruction costs k+1 pieces, so hedging every late read would multiply the load of a congested link by up to k+2. | Hedge only while k other nodes are not late. Ask all k+1, so that a second slow or forging node costs no further round trip. |
| Draining one of exactly k+2 nodes | Refuse it, or rewrite. | The sweep rewrites those extents, as it does when an operator leaves. |

## Mistakes

The leakage suite, once it covered stripes, led to two corrections that no simulation seed had asked for.

- The rewritten `HedgedRead` sorted the labels of each get, but no longer its list of shares. The first get of a round then went to
  the node of the real read: 0.26 against a chance of 0.12.
- Parity labels were sent in row order, so those puts were not sorted like all others.

## Checks

The first row ran before the write-ahead log replaced the rounds' writes, and the others after it.

| Check | Result |
| --- | --- |
| Simulation seeds 0 to 3,199, on 3 to 11 nodes per provider, with added nodes and drains | none failed |
| Simulation seeds 0 to 599 | none failed |
| Commit a stripe at k pieces | 16 of 40 seeds fail `SHARES_DURABLE_BEFORE_PROPOSAL` |
| Read each striped share a second time | 4 of 60 seeds fail `LABEL_READ_ONCE`, which only seeds without faults check |
| 10,000 records stored by 0.1.0 with `data_pieces = 4`. Two nodes of each provider wiped before the upgrade, two others after it, and then two with all gateway disks | The export equalled the input after each step, and redundancy returned |

The time to repair a striped node under load was not measured.

## Three copies or erasure coding

This is the code of release 0.1.0. Stripes replaced it for new extents.

Bytes limit the system, and three copies triple them. With `data_pieces = k` a provider stores k + 2
Reed-Solomon pieces. Three copies are the case k = 1, with a quorum of k + 1, so reads, the search for
forged shares, repair and recovery each have one implementation, over `ShareCode`.

### Counts

`hospital`. A page here is a data or backup page, at all four
providers.

| k | Disk KB per operation | Network KB per operation | Disk KB per page | The code's minimum |
| --- | --- | --- | --- | --- |
| 1 | 14.2 | 18.4 | 58.5 | 55.3 |
| 2 | 10.2 | 14.3 | 40.0 | 36.9 |
| 4 | 8.9 | 12.6 | 33.6 | 27.6 |

The guess for k = 4 was half the disk bytes per page; it is 57%. Each commit is padded to 4 KiB and each
piece has a 20-byte entry, and there are twice as many of both. Smaller rounds than these 20 pages lose
more. The runs with k = 2 and 4 also wrote 5% and 9% more pages per operation; one run each does not say
whether that is noise.

It stays off by default. It needs k + 2 machines per provider, k + 2 puts and fsyncs and k gets per
round, and coding on the shard thread.

### Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Library | Backblaze does not publish JavaReedSolomon to Maven Central. Hadoop's coder comes with all of `hadoop-common`. | Apache Ozone's `hdds-erasurecode`, 69 KB. Its `RSUtil` and `GF256` need no other library. They are marked private to Ozone, so a test pins the stored bytes. They do one table look-up per byte and coefficient, without SIMD. |
| Unit | Parity across the shares of a round would keep reads at one node. | Each share by itself. Otherwise a hedge or a degraded read would fetch other pages' labels, which are to be read once. |
| Quorum | k loses a store with one disk; k + 2 waits for the slowest node. | k + 1 |
| Who decodes in repair | The gateway, or the receiving node | The node. Shares are no secret from their provider, and the bytes stay off the gateways. |
| Which row repair writes | The lost row. But a node can leave a replica set and return at another index, with old pieces under the same labels. Listings would look complete while two nodes held one row. | One of 250 further rows, chosen by node id. Rows then differ without any state, and reading a repaired piece always costs a decode. |
| Largest k | With one forging node in each provider, the search may try 11⁴ combinations at k = 4, and 22⁴ at k = 6. | 4 |

A failed round can leave fewer than k pieces of a share, so coded listings never converge to a union as
copies do. A node whose listing differs from a peer's is therefore refilled once, and the leader then
checks its labels against the committed slots.

### Checks

All 19 fault scenarios pass with k = 2 and with k = 4. At k = 4, `mixed` first failed twice with one seed,
because a gateway had exited. The first run's log showed why: it had met the injected full disk, was
paused, and halted as designed only 0.4 s after the fault had ended. The second run's log had no
fatal error, but that fault also blocks the log. The suite now restarts such a gateway.

The small leakage suite passes with k = 2 and with forwarding; it was not run with k = 4. One run each,
before the pools were enlarged:

| Test | k = 2 | Forwarding | Chance | Limit |
| --- | --- | --- | --- | --- |
| Label to record by a known store time, quiet | 0.054 | 0.059 | 0.125 | 0.10 |
| By a known fetch time, quiet | 0.124 | 0.116 | 0.125 | 0.20 |
| By two known times, Zipfian | 0.333 | 0.311 | 0.124 | 0.60 |
| Labels across providers, by log order | 0.00012 | 0.00012 | 0.00012 | 0.001 |
| Retired labels, with a trained classifier | 0.266 | 0.282 | 0.125 | 0.60 |

On a local cluster with 10,000 records and k = 2 or 4, two nodes of every provider were killed and wiped
at once, pair after pair until no original disk was left. Every record read back, and with k = 4 again after
all gateway disks were wiped and recovered.

A third of the simulation's seeds use k = 2 or 4. None of 1,500 seeds failed; with a quorum of k, 121 of
400 did.

Two leakage checks had to learn the format. The randomness test skips a piece's row byte, and a read
counts as hedged when it asks more than k nodes.
