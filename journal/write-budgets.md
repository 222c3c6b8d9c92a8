# Writes that a provider makes useless

## Problem

A node that rejected a put was tried again after 500 ms, with real batches. Each left shares at the other three providers, and none
was deleted, because deletions wait for the backup, which failed too. A cluster with 191 KB of records wrote 11 GB in 2 minutes
without a request, and `status` said healthy.

## Decision

Each rule closes a case that the ones above it left open.

| Provider's behavior | Rule | Class |
| --- | --- | --- |
| Rejects or loses puts | Send only that node a probe of one share, until it stores one. | `WriteMonitor` |
| Stores probes, fails batches | Failed bytes spend a budget, and then pauses double. | `FailedWriteBudget` |
| Fails only the backup | Writes wait once a deletion has waited for 10 s. No test covers this rule alone. | `ExtentDeleter` |
| Acknowledges, then reports losses | All writes without requests share one budget. | `IdleWriteBudget` |
| The same, while requests arrive | Replenishing the pad pool has its own budget. A healthy node grew by 4.7 MB/s without it, and 0.2 with it. | `FlushWriter` |

## Rejected

- **Exponential backoff with real batches.** An honest provider's return would take as long as its outage.
- **Repeating the rejected put as the probe.** It would write into extents that were deleted since.
- **An idle budget of a few times the store.** At 10 million slots it never runs out. Progress of the sweep restores a small one instead.
- **Restoring the idle budget only for requests.** A rolling restart looks like false restarts, so an idle cluster would never regain
  its redundancy. Each node may restore it four times.
- **Releasing extents of lost pads out of order.** Built and removed: the node still grew by 5 MB/s, because the sweep was not
  the limit in that run.

## Limits

While requests arrive, a provider that keeps reporting losses makes the leader rewrite log pads, about 200 extents a second in the
run above. They are deleted again, so they cost bandwidth and no space. Pauses that doubled from the start kept writes off for as long as the fault had
lasted. They now stay at 8 s until the retries have spent a reserve, which at one write window each takes 9 minutes for an empty shard and
3 hours for a full one. Then they double up to an hour. A stored probe ends a pause, at most once in 50 s, and so does a change of leader.

## Log pads under requests

Requests restore the idle budget, and lost log pads are durable writes, so no budget covered them. With false restarts and one fetch per
second, a healthy provider got the pads of 1,898 log extents in 10 s of virtual time. With `LogPadBudget` it gets 30. Doubling pauses were
rejected without a run, because an honest rolling restart of a quiet shard also wastes log pads, and stores would then wait.

The test's check of recovery found an older fault. After each pause, the replenishment of data pads wrote one flush, here of 16 slots, and
paused again, so requests were still refused 40 s after the lies ended. A retry may now fill the least pad pool, and service is back within 10 s.
