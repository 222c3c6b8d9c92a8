# The directory backup of the oblivious engine

## Problem

The new engine needs every guarantee of [the page engine's backup](directory-backup.md). That one has three ways to write the log: segments that need all four providers, fallback batches on
pads that are written ahead, and markers. It also has a pad pool per extent, trailers encoded in labels, and a reader for backups without them. It takes 4,000 lines.

## Decisions

The alternatives were reasoned through, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How is a batch split? | Always like a fallback batch: three pads that are durable already, and a closing share at one provider, in turn. The batch after a late one repeats its entries at another provider. | Porting both paths. The rare one is then the only one that a silent provider exercises. Pads at all four providers cost a fifth share, since the closing provider's goes unused. |
| Why split at all? | The backup holds salts and pad seeds. Split, it stays useless to someone with the keyring and three providers. | Sealed whole copies, which need no pads |
| When is a batch proven? | Markers of 93 bytes go to the other three providers as soon as it is durable. | Waiting for the next tick's batch, which adds 50 ms to each delete |
| How does a leader see the backup's end? | Each item starts with a header that is sealed under the index secret. It names the last position, and a checksum of all entries so far. | Trailers in labels, which save one round trip and have room for 26 bits of checksum. A header also tells `recover` which key generation it lacks. |
| Does an idle shard write? | No. Entries that only advance the clock are left out, and the next one carries the clock. | Backing them up every 256 s, as the page engine does. Dropping the clock too would let a replay repeat a result that had expired. |
| When may an array be deleted? | Every replica notes the position of each release. The deleter checks it just before it sends a request. | Waiting for a new batch after each listing. A restarted node counts deleted extents as live, so a full one would then never take that batch. |
| Which full backups of earlier leaders are aborted? | All that no confirmation names, and nothing relies on one before that. | Reading their last batches from three providers |
| What if only the backup fails? | Once a release has waited 10 s for its proof, no array is written. | Refusing only stores. Here fetches cause jobs too, which would fill the disks. |
| Shares that leave together | They are allowed: a chunk of a full backup has four. It holds no record, and its time and size are volumes. | The pad pool |

A batch has 1 to 8, 10, 12, 14, 16, 20, ... cells of 2 KiB, and leaves at a fixed tick. So a few deletes cause exactly the traffic of as many cache hits, which `BackupTest` compares put by put.

## Results

In virtual time, with synced writes of 3 ms:

| Measure | Result |
| --- | --- |
| Bytes put for a log of 250 KB/s, per operation at 13,125/s | 343, in all copies. Full backups add up to 114 by calculation. |
| Deletes in sequence | One per tick of 50 ms |
| Stores that a recovery lost, in four recoveries under 1,000 stores/s | None that was acknowledged over 100 ms before |

One recovery of 15 real processes, after the three gateways' disks were deleted, returned all 5,000 records and kept a deleted one deleted. The machine was overloaded, so it gave no timings.
A full shard's backup and recovery were not timed.

## What failed

- **Two slow providers blocked a proof.** Markers were counted per batch, and never went to the closing provider. With two providers late, the closing shares stayed at one of the others, so only one
  provider ever held a marker. Each provider's highest marker now counts, and the closing provider gets one while an earlier batch is unproven.
- **One forging node made a large batch unreadable.** The reader tried each item's copies separately, up to 4,096 combinations, and a batch of 600 KB has over 30 items. It now chooses one node per provider.
  I found it by reading, and `BackupLogTest` reproduced it.
- **While a provider stalled the rounds, each delete was a batch of its own.** A shard in use now commits a command of one byte at every tick, whenever it would admit a delete, so every tick has a batch.
  To do that only after a tick without a round would expose the first tick of each stall. An empty batch would need a position, and so a new format. An idle shard still writes nothing.
- **A test of lost pads passed without the check that it was for,** because its restarts also made the nodes unverified. It now loses the pads without a restart.

Of 32 mutations, 30 fail a test, and one makes a test run past its timeout. The last lets a full backup's markers become garbage once their segment is closed. Each way to close it that I could
construct also writes a newer header.

## What remains

- A recovery restores the newest history, and reports a second one only where their positions overlap. Only release 0.3.0 could write one, so nothing compares them.
- An idle shard keeps its last full backup, including the idempotency results that have expired since.
- Until its first full backup, a leader judges the redundancy of earlier leaders' extents by the confirmed full backup alone.
