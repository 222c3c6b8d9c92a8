# The directory of the oblivious engine

Every replica applies every command on its shard thread. A full shard has 3.75 million records and 9.7 million blocks, and its jobs move about
seven shares per step. The directory must do that in a few percent of a thread, take checkpoints without a pause, and never diverge:
no command carries an address, so a replica with another order of one list would carry the wrong slots as a leader.

The design came with an executable model that counts slots. It has objects per record and step, and no checkpoints.

## What is stored, and what is derived

| State | Form | In a checkpoint |
| --- | --- | --- |
| Record | A row of 48 bytes in one of 256 hash tables | Copy-on-write, in pages of 64 rows |
| Blocks of a record, their lengths, the free list | One int per block: the next block, or the complement of the last block's length | Copy-on-write, in pages of 8 KiB |
| A block's state and four addresses | Five ints | Derived at load |
| An array's owners | An int per bound rank, never changed | Shared; only live ranks are written |
| An array's read bitmap and dead ranks | | Copied at the first change after a snapshot or plan |
| Window, stashes, logged blocks | Lists that only grow | A reference and a length |

**Owners never change.** The model clears an owner when its slot is read or dies. With copy-on-write, the first round after a snapshot would then copy
about 160 arrays of 100 KB, or need another level of pages. But a bound rank is live exactly if it is neither read nor dead. So rounds write
only to bitmaps of 7 KB, and `Plan` and `Finish` compute the live ranks. An output's owners are complete at its plan, and so is its checksum.

**States are replayed at load:** the free list, then the window's steps in order, then the logged blocks that no step has passed. A block number
that was used again has a later step or log entry, which overrides the earlier one.

**A write-back's step is recorded in its log extent.** A refill must know whether a logged block is still the one that was logged there. The model keeps
a log offset per block (8 bytes, 21 per record). A first idea, the step's low 31 bits, would give wrong bytes: a shard with only fetches keeps its
last log extents, and passes 2^31 steps in three days. So the extent has the whole step, and only the block's row has the low bits, which it
holds just while the step is in the window.

## Addresses and limits

An address is a handle of 13 bits and a rank of 19. The model's 14 and 18 bits would do for 15 million records, but near 2^26 blocks with the longest
eviction period a level 2 array needs about 290,000 slots (calculated), which is above 2^18. Closing partitions stop at 512, so that 8,191 handles suffice.

| Limit | Value | At the limit |
| --- | --- | --- |
| Blocks of a shard | 2^26: 67 GB, 26 million typical records, or 4,031 of 16 MiB | A write's result is `REJECTED` |
| Ciphertext of a record | 32 MiB less one byte | The same |
| `dummy_ratio` | 0.25 to 4 | `Create` is rejected |
| Damage | 64 extents and 6 per closing partition, up to 2,048 | `SetDamage` is rejected |

One run grew an empty shard to 4,031 records of 16 MiB, with T = N/10 and two refreshes. With `dummy_ratio` 1.5 and 4, the largest array had 250,176 of 524,288 slots,
at least 3,034 handles stayed free, and nothing overflowed.

## Differences from the model

- **Overflow of a pad array.** The model draws buckets until one has a dummy slot, which never ends if none has. Here a job is not due until the pads of
  its stash fit, and after 64 draws the search goes in bucket order.
- **Overflow of a read.** The last slot is read again, and is not marked as read, since it may be live. Two steps of a round can then have one address.
- **The creation** writes level 2 and the pads only: 28 jobs on an empty shard, all due together. An ordinary refresh of that shard has 64, one at a time.
- **A level 0 pass starts at the schedule's cursor,** where the oldest stash is. From bucket 0, the window would stay until the pass reached that stash, and one
  `Finish` would unpin up to T steps.
- **The checksum** also covers the inputs' read bitmaps and the bound pads, so a replica that selected another dummy slot halts at the array's next job.
- **A damaged slot is named by its extent's counter, not by an address.** Handles are used again, so a reference to an abandoned slot would come to name another array.
  The same name fits a log cell. A job reports references by output rank, which is one mechanism for missing sources, evictions and returned slots.

## Room for index keys and transactions

[Index keys](index-keys.md) have since taken one flag of the row, one of a write, and the first section.

| Need | What is reserved |
| --- | --- |
| Index keys | A record's row has 7 flag bits, all zero. One will mean that a second table, keyed by the same tag, has the hashes of its keys. A record without keys gets no bytes and no lookup. The map from key to tags can be derived at load. |
| Staged writes | An upload in a checkpoint has an owner of 8 bytes, where zero means the epoch. A transaction's prepared store is an upload with another owner, which a new epoch leaves alone. Its blocks are ordinary blocks, so jobs, the log and refills need no change. |
| Their tables | A checkpoint ends with a count of further sections, now zero. |
| Their commands | A write's flag byte has two free bits, and command types from 14 to 31 are free. |

A reader refuses an owner, section, write flag or command that it does not know. Index keys in a log entry will need padding, since the backup shows its size.

## Measurements

`CostRun` drives the `hospital` workload with a cache of 5% and moves no bytes. Slots per step, with the model's count in parentheses:

| Records | Closing writes | Closing job reads | Writes per pad provider | Job reads per pad provider | Slots per reading step |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 9.59 (9.47) | 7.24 (7.09) | 1.82 (1.81) | 0.85 (0.82) | 5.42 (5.41) |
| 3,750,000 | 8.36 (8.37) | 5.94 (5.95) | 1.73 (1.73) | 0.73 (0.73) | 5.42 (5.42) |

The times below are from one run with 3,750,000 records: wall time on two cores of an AMD EPYC whose other cores were saturated, with the parallel collector and huge pages.
The run stands for 885 s at 13,125 operations/s.

| Command | Count | Mean, µs | p99, µs | Share of one thread |
| --- | --- | --- | --- | --- |
| `Round` of 40 steps | 176,908 | 44 | 91 | 0.9% |
| `Plan` | 6,891 | 802 | 1,764 | 0.6% |
| `AppendLog` of 16 stores | 176,908 | 19 | 46 | 0.4% |
| `Finish` | 6,891 | 194 | 789 | 0.15% |
| `Delete` | 116,573 | 1.4 | 5 | 0.02% |

That is 2.0% of a thread; the model takes 4%. The longest commands took 24 to 99 ms. The times include the collector's pauses, and I did not separate those.
`findRecord` takes 334 ns for a random record, and 265 ns after `prefetchRecord` in groups of 16. I did not profile further: halving all of it would gain 1% of one thread.

| Checkpoint | |
| --- | --- |
| `createSnapshot` | 2.2 to 2.5 ms, and 25 ms the first time in a process |
| In the second after it | A round takes 108 µs, and a batch 61 |
| Writing, on another thread | 0.4 s for 106 bytes per record |
| Loading | 1.4 s |

**Memory misses its aim:** 211 bytes of heap per record, for the model's 172, and 106 in a checkpoint, for 90. By calculation the heap has 70 for rows, 62 for blocks and about 70 for owners.
The model counts neither a block's link and state (21 bytes per record) nor a hash table's empty rows (22, for its 12).

## Tasks that are not bounded by the square root

- A hash table's partition is rehashed at once: 1/256 of the records, or 15,000 rows on a full shard.
- When the oldest dirty block is written back, the blocks behind it that were overwritten meanwhile are skipped at once. That is one comparison each, and at most the retained log.

## Tests

`ReferenceShard` does what a leader and the providers do, on shares of 64 bits, and deletes each released extent at once. It checks every miss, all four shares of every block,
that no slot is read twice, and that a refill from a checkpoint restores every pinned block. Each check has a test that breaks the directory to make it fail. Forty more seeds passed in one run.

The first test of shrinking failed for two of four seeds, at 55% and 61% of the peak for a limit of 50%. It counted the log and the retired arrays, and did not wait for the two pad cycles
in which dummy slots shrink. It now counts current arrays, after those cycles, with the same limit.
