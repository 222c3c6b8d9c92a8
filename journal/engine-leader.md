# The leader of the oblivious engine

**Problem.** In release 0.4.0, a cache hit has 10 thread hops and waits for a synced Raft entry ([time-table-0.4.0.md](time-table-0.4.0.md)). The new leader must also send
rounds and probes at constant times, since they would otherwise show hits and misses.

No option below was built twice, so the reasons are arguments. [time-table-oblivious.md](time-table-oblivious.md) measures the whole.

| Decision | Rejected | Reason |
| --- | --- | --- |
| Two ticks per round delay: a log batch at one, a round at the other | A log entry for each | A batch is usually durable by the round's tick, so both share one log entry and one sync at each replica. A late batch gets its own entry. |
| The barrier is a quorum's heartbeats and the constant probes of both ticks | A log entry, as in 0.4.0; a lease | It needs no sync and no clock. [leadership-confirmation.md](leadership-confirmation.md) has the Raft side. |
| One `byte[]` for each cached block | A pool off the heap | The cache has one budget and no allocator of its own. Slots in transit still have no objects. The collector's cost on a full shard is unmeasured. |
| A stalled batch is not logged again | Logging its stores in another extent, as in 0.4.0 | A put has a quorum of two of three nodes, so one slow node delays nothing, and each store is in one batch only. Two slow nodes of a provider do delay it. |
| A failed batch fails all batches that were sent after it | Proposing the later ones | Batches commit in log order, and a failed put ends its extent. At most eight batches are sent, and their stores are refused without effect. |

## What it gained

At 15,000 `hospital` operations/s, a fetch waits 1.9 to 2.0 ms for the barrier's commit stage, against 3.9 to 5.3 ms in 0.4.0. Its median fell from 6.2–7.1 to 4.0–4.2 ms.
A store's commit stage rose from 2.6–3.7 to 4.3–6.2 ms. The likely cause is that its batch waits for the round's tick; no run separated that from the disk.

## Open

- The round delay is fixed, so a shard in light use pays for as many rounds as a busy one.
- One second of backlog can raise rounds to 256 steps, and a new leader inherits that count. One seed of the simulation wrote 12 GB on a tiny shard that way.
- No deadline bounds a large fetch that restarts because its record keeps being overwritten.
