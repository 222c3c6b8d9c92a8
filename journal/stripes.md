# Stripes

Three copies triple every byte. `data_pieces` ([erasure-coding.md](erasure-coding.md)) saved bytes but cut each share, so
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
