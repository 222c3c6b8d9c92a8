# Part of L28: a start trusted the page cache after a failed fsync

## Found by
A model that read the manual of release 0.3.0, which asked for a reboot after exit code 74.

## Symptom
A node that was started again without a reboot could list shares, or a gateway hold log entries, that were only in memory.

## Cause
Linux marks the pages of a failed write as clean. A new process reads them, and its own fsync succeeds.

## Fix
`DataDirectory.open` syncs every file and evicts it with `posix_fadvise`, for provider nodes and gateways alike. Recovery then reads the disk, as after a power loss.

## Test
`PageCacheTest` checks the eviction. No test of the project makes a real device fail.

## Cost
Every start has a cold page cache; not measured.

## Attempts that failed
None.
