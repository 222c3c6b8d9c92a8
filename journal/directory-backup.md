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

Hedged batches were added later; see [unknown-outcomes.md](unknown-outcomes.md).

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
