# The directory backup

## Problem

Keys and providers must be enough to replace gateways that lost every disk, with no acknowledged delete undone and under
a second of stores lost. Recovery has no directory, so it must find and judge the backup from listings alone.

## Decisions

The alternatives below were reasoned through, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a new leader continue? | Every replica keeps the entries since the last `ConfirmBackup`, so the new leader backs them up again and deletes wait for one batch. | Waiting for its first checkpoint blocks deletes for seconds. Reading the old leader's extent back needs a reader in the leader. |
| How are copies repaired? | They are not: a new checkpoint replaces them. One mechanism covers lost copies, drains, key rotation and erasure. | Backup extents in the page table, which needs commands for their replicas and a backup of the backup's own metadata. |
| Whose extents does a leader watch? | Its own; it starts with a paced checkpoint. The cost is one checkpoint per change of leader. | Guessing the health of inherited extents from share counts, which a torn last batch makes ambiguous. |
| When does a batch leave? | Every 50 ms if any request passed the barrier. | Only after changes: a delete sends nothing else but probes, so its batch would tell it from a cached fetch. |
| What bounds the loss window? | Stores wait once the backup is 0.9 s old. | Only reporting the lag, which promises nothing. Refusing stores turns a short stall into errors. |
| How is damage told from the end? | Batches are sequential, and a segment opens only after all earlier positions are durable. So anything later proves a gap. | Pipelined batches, after which any of the last few may be missing legitimately. |
| Nonces | Each extent has a random epoch and so its own key. A failed batch ends the extent. | Retrying a batch under the same labels: fresh pads would mix with the shares of the first attempt. |

Hedged batches were added later; see [unknown-outcomes.md](unknown-outcomes.md). So were [trailers](bugs/L12-old-directory-served.md) and the [limit on the log](bugs/N-backup-growth.md).

## Hazards found while designing

- A deposed leader that finishes its checkpoint late would delete its successor's first segment, which can start before
  that checkpoint. Garbage is deleted only after a barrier that follows the listing.
- Gateways started on empty disks form a healthy, empty Raft group. Their leader must not back that up. It starts the
  backup only after the listings show nothing newer than its directory, and a backup extent counts as such evidence.
- After a recovery the old cluster's last, torn batch may become readable again. Positions jump by 2^32, and no segment
  is written before the first new checkpoint is complete, so the two histories cannot mix.
- Two gateways that each restored a shard could read different last batches, and start from different states under one
  Raft index. Only the preferred leader restores; the vote floor keeps the others from being elected.

## Checkpoints under repeated faults

A checkpoint cannot be resumed. At a fixed rate of under 1 MB/s, changes of leader or failed batches that recur faster
than one checkpoint kept every old backup, so the log grew without bound and tags of deleted records stayed.
`BackupCheckpointTest` shows it with 30,000 records and a fault every 0.9 s; the earlier rate of 5 MB/s passed. Now each
aborted checkpoint doubles the rate, up to about that earlier one. A new leader counts the checkpoints in its listings,
so the directory holds no new state. The first attempt stays slow, because it coincides with a cold cache.

## Results

`RecoveryTest` kills all gateways under 16 writers and deletes their disks, twice. In one run it lost 3 and 7 stores, the
oldest acknowledged 13 and 42 ms before the last acknowledgement, and none of 603 deletes.

The first run of `BackupTest` refused every fetch after a recovery. The fixture was wrong: it made up record tags, while
a page's entries are matched by the keyed hash of their ids.

## Checkpoints and full backups of a large shard

At 3.75 million records all three replicas synced 250 MB within 2 s, and commits took 76 to 148 ms. A snapshot took 30 ms of the
shard thread, and the backup lacked a copy 29 minutes after a loss.

| Cause | Change | Rejected |
| --- | --- | --- |
| A snapshot cloned 10 MB of flags and the window, and later writes cloned partitions of 600 KB | Copy on write in blocks of 4 KiB. The extents' part of a snapshot then took 4 ms in the simulation. | An undo log, which needs a lock between the threads |
| One sync of the whole checkpoint | Syncs of 512 KiB, each followed by as long a pause | A fixed rate, which fits one disk |
| All members are due together | A time slot of 15 s for each | Random delays, which overlap; a new field in the peers' reports |
| A full backup took 390 s, and the pause after it twice that | While a copy is missing, 90 s and at most 180 s | Always the higher rate, which is 33 MB/s beside a refill |
| One put that timed out marked a copy as incomplete for good | A listing with all shares clears the mark | |

The worst case is by calculation 7 minutes: 60 s until the node is replaced, a full backup in progress, the pause and another. Neither that
time nor the commit latency during a checkpoint was measured by itself. The last row came from 16 full shards under load, of which three still
reported a missing copy nine minutes after a restart. A put that a node really missed still needs a new full backup.
