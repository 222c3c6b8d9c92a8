# T1: stores of 16 MiB failed on busy machines

## Found by

CI, at a load average over 300.

## Symptom

A store of 16 MiB got 503 `overloaded` in every attempt. With a cluster and ten busy loops on two cores, 7 of 7 attempts failed, after 3.5 to 33 s.

## Cause

A shard counted as idle 1.5 s after the last arrival, even while it was storing. A store that took longer spent the `IdleWriteBudget`, and the shard then
stopped writing "until the next request", so the store waited until its timeout. That needs no CPU load, only slow providers.

The shard also abandoned any operation after 1.5 s without progress. A large store takes hundreds of log batches, and waits for the pool credit and the backup that its own pages use up.
The trace showed three such waits, of 1.6 to 2.4 s, with no other request queued: two for a flush, one for the backup. One wait discarded all earlier batches, and the retry started again.

## Fix

`OperationTracker` counts an operation in progress as a request. It allows 1.5 s more for each 2 MiB of the record, unless a provider is unavailable. Fetches get the same.
Under the same load, the store then succeeded in its first attempt, after 193 s (one run, on a machine with a load average of 200).

## Test

`SlowLargeTransferTest`, `LargeTransferTimeoutTest`.

## Cost

A stalled store of 16 MiB holds its memory for 13.5 s, not 1.5 s.

## Attempts that failed

The longer timeout alone: both stores of the next run failed 13.5 s after the warning of the idle budget.
