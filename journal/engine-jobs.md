# Planning and running jobs

## The problem

No round may pass an unfinished job's deadline. On a small or growing shard the lag is 1,024 to 4,096 steps, which is 16 to 64 ms at 64,000 steps a second. A job's latency, from its due step
to its applied `Finish`, therefore limits the rate of the whole shard. [engine-pacing.md](engine-pacing.md) covers the rate of writes.

## Latency

The production classes ran in virtual time: commits of 2 ms, gets of 0.5 ms, puts of 3 ms, no CPU time, and an offer of 256 steps every 4 ms. Each figure is one deterministic run of 100 rounds, in steps a second.
They are from c9e5b274, with the first pacer.

| Variant | N = 1,024 | 16,384 | 65,536 |
| --- | --- | --- | --- |
| **As built** | 64,000 | 64,000 | 64,000 |
| A plan only when the applied directory shows a due job | 64,000 | 32,000 | 31,100 |
| One running job per provider, instead of eight | 64,000 | 19,200 | 18,600 |
| No minimum rate from the lag; no pacing at all | 64,000 | 64,000 | 64,000 |

- The applied directory shows only that one job is due, and a commit late. That allows one job per provider and commit. The planner extrapolates the last two due times and proposes up to eight plans ahead.
  The directory rejected 34 to 49% of the plans in these runs, at 96 bytes of seeds each. Plans are speculated only after a round or a finish, or an idle shard would repeat rejected ones for ever.
- The next job of a refresh is planned in the log entry of its predecessor's `Finish`, which halves the commits of a refresh.
- The last row shows nothing: these runs had seeded pads and small arrays, which the minimum rate of 32 MiB/s hardly delays.

## CPU time

One worker thread, with providers in the same thread's memory, whose copies are included. There is no TLS. Medians of thread CPU time on an overloaded machine, in ms:

| Job | Full pads | Seeded pads |
| --- | --- | --- |
| Level 2 of a full shard: 55,040 slots read and written, 38,000 carried, 1,140 evicted | 219 | 223 |
| Level 0: 4,096 slots written, 1,140 evicted | 12.7 | 14.7 |
| 4,096 log pads | 9.3 | not measured |

That is 2 µs per slot read or written. A job runs on one thread, so a level 2 job alone limits a full shard to a calculated 165,000 steps a second: its lag of 36,000 steps in 219 ms.
A shard of 250,000 blocks has a lag of 4,096 and such jobs of about 18,000 slots, which gives a calculated 57,000 before TLS and round trips. Splitting one job's reads and puts over threads would raise that, and is not built.

## Choices

| Choice | Reason |
| --- | --- |
| A job buffers only the slots that it carries, in pooled chunks of 256 KiB, and computes closing shares and dummies as they are written | Dummy and dead input slots are verified and dropped. The limit on running jobs counts output slots, which are public, and not the buffer. |
| Reads are listed in position order | The storage code then cannot tell live slots even by their order. |
| A specification has the evicted blocks and the pads' seeds, not closing shares | The shard thread then only looks blocks up. A remote worker needs the keys anyway. |
| Durability is checked just before `Finish`, with a timeout of 500 ms from the first failed check | A job may wait long for earlier ones, and its nodes may restart meanwhile. The first version counted from the write, and so gave a job that had waited no time at all. |
| The storage module's retry budget is the only one | A second one was written and dropped. Jobs add only a backoff: up to 8 s with requests, and up to an hour without, so that an idle shard stops writing. |
| A failed attempt is deleted without the backup's proof | No `Finish` was proposed for its names, and a leader that recovers an earlier directory renames the job first. |

## Tests

Each of 25 deliberate defects failed at least one test. Among them: reading only live slots, ignoring bad slots, a reused block number, a start one step early, no durability check, finishing out of order,
an inherited job without new names, and the second output of a split carrying the first one's values.

A real cluster of 27 processes on three cores had 12 failed attempts among 1,400 jobs while it loaded 25,000 records, with no injected fault and no wrong answer. Failures were not logged then, so their cause is unknown.
A later cluster of 15 processes, at the lowest priority on a machine with a load average of 600, logged 98 failures during its creation and an import, all for too few acknowledged puts. Every record was intact afterwards.
Timeouts are the likely cause. The other candidate is a node connection's send queue of 16 MiB, which eight jobs with 2 MiB in flight each can fill. Neither was confirmed.
