# Checkpoints and full backups of a large shard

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
