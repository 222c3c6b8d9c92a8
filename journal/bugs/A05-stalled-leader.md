# A stalled leader hangs its shard

## Found by

A model that wrote none of the code, testing faults of the environment.

## Symptom

A leader whose standard error was blocked served nothing and stayed the leader. One whose fsync hung stopped its shard for 17 s.

## Cause

The shard thread and the event loops wrote the log synchronously. Raft heartbeats come from other threads, and only a 15 s timeout noticed a stalled disk.

## Fix

Gateways and provider nodes write standard error through a 1 MiB buffer that drops when full. A halt waits for it for at most 1 s. A shard thread or a Raft log that finishes none of its work is a fault for `HealthMonitor` (A03). The transfer then waits for the shard thread for at most 1 s.

A shard's timeouts run on its own thread, so `LocalShardSink` probes that thread from the event loop. After 3 s without an answer, it withdraws the queued operations and routes them again. Writes that the thread has begun end as unknown.

## Test

`NodeRuntimeTest`, `NonBlockingOutputStreamTest`, `FaultyLeaderTest`, `StalledShardTest`. No test of the project hangs an fsync.

## Cost

With every fsync of the leader delayed by strace, the shard paused for 4.0 s (one run). SIGKILL loses the log lines that are still buffered.

Each operation costs a set entry and an atomic exchange at its leader; not measured.

## Attempts that failed

None.
