# The Raft library

## Problem

Every client request waits for one commit, at 300 to 800 entries a second and shard. A killed gateway may stall its
shards for 1.5 s. Disks may come back old, empty or damaged. The design had chosen Apache Ratis 3.2.2.

## Choice

Ratis 3.3.0, for elections, the segmented log, commitment, joint consensus and leadership transfer. Its transport,
appender and snapshot installation are replaced through its public extension points (`RpcType`, `ServerFactory`,
`LogAppenderBase`), without a fork. These findings, from reading its source, led there. The stock gRPC transport was
not built or measured.

| Finding in Ratis 3.3.0 | What we do |
| --- | --- |
| The match index only rises, and `getNextIndexForInconsistency` prefers it to the follower's reply. | `FollowerAppender` forgets it after any error or rejection. Otherwise a lost acknowledgement still counts towards a commit. |
| A repeated append is acknowledged while its first write is still queued, unless "compose" adds a thread hand-off. | Appends of a group take a lock, and success requires the flush index. |
| An installed snapshot is not synced, and its directory is swapped under a running checkpoint. | The follower downloads the leader's file, closes Ratis, and reopens it through the ordinary start-up path. |
| `takeSnapshot` blocks apply; purging ignores a refill in progress, or waits for dead followers. | `Checkpointer` writes in the background and purges itself, keeping what a live follower needs, up to 32 intervals. |
| A torn entry followed by preallocated zeros is a checksum error, and the server does not start. | `RaftLogRepair` cuts the log to the intact part that continues the checkpoint. |
| `raft-meta` and `raft-meta.conf` have no checksum. | Both are rewritten at each start, from the peers' terms and our checkpoint. |
| A failed log write closes the log for good. | One Ratis server per group, so that a group can be reopened alone. |
| A member with a higher priority refuses its vote to an equal log. | No priorities. `GroupBalancer` transfers the leadership. |
| Votes of members with an empty log are ignored. | Counted again; the floor covers the case, and a long refill must not block elections. |
| A follower sleeps a whole timeout between checks, so it notices silence after one to two timeouts. | `GroupBalancer` starts the election when a majority finds the leader silent or its port closed; see [failover.md](failover.md). |
| A leader that loses its majority does not stand again for 10 s; a pause of 60 s closes the server. | 1 s, and never. |
| `submitClientRequestAsync` hops to a thread pool and joins it. | We call the division directly, under its monitor, which also makes the term check atomic. |

The transport is one blocking TLS socket per follower and group. It was first built without pipelining; see
[append-pipelining.md](append-pipelining.md).

## The vote floor

It follows the design, with four additions.

- With five replicas, three answers can miss the leader, which may still count the lost acknowledgement. A member
  therefore also waits for any leader that an answer names.
- A member that discards damaged entries raises its own floor to the last one that it can still read. Otherwise damaged
  checkpoints on all members would start an empty group. First thought: pass floors on to the peers. That deadlocks when
  the entry was never committed and exists nowhere else, so peers report only their real last entry.
- At first every answer counted. A removed member deletes its log, so after a change of members that one member missed,
  a wiped leader heard the stale member and the empty one, and five acknowledged entries were lost. Now only a member with
  a log is a witness, and without enough witnesses all gateways of the latest membership must answer. A member that was
  removed and added again may hold an old prefix, so a floor above every reported entry also disqualifies. Disqualifying
  every member below its own floor was rejected: after a power loss the first member to set its floor is usually below it,
  and one dead gateway outside the group would then block the others.
- The override was first a file that the next start consumed. A forgotten file would disable the floor months later, so
  the command now needs a running gateway and withdraws the request otherwise.

`VoteThresholdTest` runs one fault sequence three ways: with the floor nothing is lost, and without it, or with the
override, exactly the one entry is. The switch for the run without it was later removed from the production code;
the override and a mutation patch remain as controls.

## Safety fixes that Ratis has not released

Ratis 3.3.1 has none of these. We went through the titles of the 53 commits to `ratis-server` after 3.3.0, and read those
that touch elections, the log or its storage. `RatisSafetyTest` failed on the first four rows before the change.

| Fault | What we do |
| --- | --- |
| RATIS-2644: a follower checks the term, releases the monitor, votes in a higher term, and then appends and acknowledges. | The check and the append are one step under the monitor. Ratis's own fix checks the term again before the reply. That saves the entry, but a member that has become leader meanwhile could still truncate its own log. |
| RATIS-2761: the election thread locks an adapter, not the division. It can write `raft-meta` beside a vote, and a paused one can make its member leader of a later term. | `TermFile`, and `VoteTally`, which refuses a leadership without a majority in that term. Taking the adapter's lock in our handlers would deadlock, since they wait for the election thread. |
| RATIS-2645: after a failed write of `raft-meta`, the next append of that term is acknowledged. Its rename is never synced. | `TermFile` is written before any vote or acknowledgement, and its failure closes the member. It adds two fsyncs per member and term. |
| Not fixed upstream: no directory is synced after a segment is created, renamed or deleted, nor a segment after its truncation. | `LogDirectorySync`, from the callback before each fsync. It costs one `stat` per fsync. The directory's mtime was rejected as too coarse. |
| RATIS-2906: after a truncation an append can complete before its fsync. | Covered already: success requires the flush index. |
| RATIS-2717: an entry within a few bytes of the limit cannot be read back. | Covered already: our limit is 1,024 bytes lower. |
| RATIS-2834: a transfer that fails before its timeout is scheduled stays pending, and the leader rejects every proposal. The cause is a request to the target that has already failed, or a target without an appender. | `PendingTransfer` clears it by reflection after every reply. A transport that never throws would cover only the first cause, and reopening the member would cost an election. `FailedTransferTest` failed before. |
| RATIS-2719: the deadlock below. | Covered already. |
| RATIS-2646, 2843: a leader steps down late; a cache of followers never hits. | Nothing. Every answer waits for a commit, and the cache is rebuilt on each use. |
| RATIS-2647, 2661, 2795, 2845, 2846, 2872, 2902: asynchronous flush, bootstrap configuration, reads, leases, snapshot installation. | Not used. |

A failed fsync was recognized by the words "Failed to flush". Now it is the failure of the entry for which Ratis has just
announced an fsync. A full disk is still recognized by its message, since Java exposes no errno; an unknown message stops
the gateway.

## Pad seeds in the log

The log was purged only after 64 MiB, and Ratis never purges its open segment, so a quiet shard kept every pad seed. The
keyring, one gateway's log and one provider's old disk rebuilt 10 of 40 deleted records after the erasure deadline.
`ErasureTest` now searches the gateways' files too: it found 6 of 6 seeds before the change, and finds none.

Every member expires its whole log once per eighth of the deadline, by its own clock, so followers and idle shards need
no message. The directory forgets a seed within three quarters of the deadline, and the next checkpoint follows within
an eighth. Segments and old checkpoints are zeroed before they are deleted, as at the providers. That writes each log
and checkpoint byte twice; its effect on latency was not measured.

| Option | Verdict |
| --- | --- |
| Close the open segment by reflection | Chosen. It makes the two calls that Ratis makes after it installs a snapshot. |
| `onSnapshotInstalled`, the public way to those calls | It also drops the queued writes (RATIS-2902). |
| Reopen the member, which closes its segments | An election per period. |
| A padding entry that fills the segment | It needs a leader, and members' segments end at different entries. |
| Keep seeds out of the log | Each new leader would lose the pad pool, and existing logs would keep their seeds. |

An idle log is now purged completely, which `FollowerAppender` had to learn. `RaftLog.purge` records its index even if it
finds nothing to purge, and ignores that index later, so we pass only the end of a closed segment. The first timer
counts from the checkpoint's modification time; counting from the start would let frequent restarts postpone it for ever.

A member that is stopped, waits for its vote floor or has no leader cannot learn that a seed is spent, and keeps it.

## Measurements

Three members in one process, one proposer, 3,000-byte entries every 2 ms, ext4, on a 32-core machine that other work
held at a load average of 110 to 180. A thread wake-up cost 50 to 100 µs there, so only the differences mean much. CPU
is the sum over all threads of all three members and the proposer.

| Change | Effect by itself |
| --- | --- |
| Send the commit index every 20 ms, not with each batch | CPU of the threads that apply entries: 327 to 195 µs an entry (on tmpfs). |
| Pause 6 ms after a batch that committed without this follower | CPU 2,450–2,640 to 1,820–2,100 µs an entry; p50 1.31–1.42 to 1.37–1.47 ms; p99 5.2–5.3 to 5.8–6.3 ms (alternating runs). On tmpfs: CPU 15% less, p50 up to 0.24 ms more. |

From closing the leader's server to the next commit took 195 to 299 ms in five runs.

The cost is wake-ups and fsyncs, not bytes: 100-byte and 30,000-byte entries differed by about a quarter on ext4. The
cheapest remaining gain is therefore fewer entries.

## The cost of one entry

Three gateways and three shards on ext4 without a journal, 1,500 operations/s, 330 to 580 entries/s, at a load average of
150 to 250. The counts come from `/proc` and `perf stat`, for Raft's threads on all three members, per entry.

| Measure | Per entry |
| --- | --- |
| CPU time | 2.6 ms, of which 0.2 to 0.3 ms is periodic work that does not depend on entries |
| Voluntary context switches | 22 |
| System calls | 60: 30 `futex`, 8 `read`, 7 `write`, 2.5 `fdatasync`, 1.6 `poll` |
| Append requests | 1.6 |
| Block requests | 4.9 with data, and 2.5 cache flushes |

By the source, a commit waits for nine wake-ups in series, besides those inside the sync: appender, connection, log worker,
Ratis's server executor, connection, appender, leader's event thread, state machine updater, shard.

**Metadata.** Ratis writes 1 MiB of zeros ahead and calls `fdatasync`, so only one sync per MiB of log, and those of a
new segment, change a size or allocate blocks. Only those should wait for a journal commit; the test machine has no journal,
so that was not measured. Every sync also flushes the device's cache, which other processes fill.

**A wrong guess.** `/proc/PID/io` showed 2.8 MB written per entry. The zeros create large folios, and the kernel charges
a whole folio when one block of it is dirtied. Only 0.06 block requests per entry exceeded 8 KiB. In a loop of
3,000-byte writes and syncs, zeros written 4 KiB at a time cut the charge from 712 to 11 KB, but the CPU time only from
193 to 155 µs. Preallocating 64 KiB gave 158 µs, with 16 times as many allocating syncs, and was rejected.

| Option | Share of Raft's CPU samples | Verdict |
| --- | --- | --- |
| Disable Ratis's metrics (`DisabledRatisMetrics`) | 5.8% | Done. The threads that handle entries went from 2,460 to 2,325 µs per entry, in one run each, which is within the noise. |
| Complete an append on the log worker, without the server executor | 7%, and one wake-up of nine | Not built. It needs reflection, and the completion takes the log's write lock, whose holder may wait for the worker. |
| Drop `LogDirectorySync`'s check before each sync | 2% | Not built. It protects acknowledged entries. |
| A blocking socket for the appender; a connect timeout leaves it non-blocking | Two system calls per append | Not built. |
| Double the pause of the redundant follower | About 0.25 of 1.6 appends, by arithmetic | Not built. A stall of the faster follower would cost 12 ms, not 6. |

No single cause is large. A large gain needs fewer entries, or a Raft core that runs on one thread.

## A deadlock on a full disk

The tests inject the error of a full disk. A manual run filled a real 48 MiB tmpfs under all three members, repeatedly,
and the leader hung in the sixth round. `SegmentedRaftLog.close` joins its cache eviction thread while holding the lock
that the thread wants, and starting a segment both wakes that thread and is where the write fails. That cause comes from
the source and the log; no thread dump was taken. `LogCacheEviction` now ends the thread first, by reflection, since
the alternative of never evicting keeps the whole log in memory. Afterwards 24 rounds passed with nothing lost.

The same run showed that a candidate that cannot persist its vote stays a candidate and sends nothing more. Such a
member is reopened after 3 s.

## Bugs found by running the tests on two contended cores

- A drained gateway won a later election and led again. It now asks for no votes.
- A leader that had been removed from the membership added a member, which could not resolve the leader's address to
  download the checkpoint; the change never ended. A leaving leader now hands over before it changes members.

## Elections during a change of members

An acceptance run left a shard without a leader for 8 minutes, after a late transfer overlapped a change of members. A
stress run then forced an election in every joint configuration, on 8 groups, and stalled in its first round. It took
these fixes to pass 37 rounds (about 290 forced elections). The first stall's key log was lost, so the first row is its
likely cause, not a proven one.

| Cause | Fix |
| --- | --- |
| Each granted pre-vote restarts the voter's timeout, so a new member that could not win kept the only electable member from standing. | `PreVoteLimiter`, and a shorter first timeout. |
| Our check for a silent candidate measured from the last vote request, so it reopened healthy members in the instant before their first. | It also measures from when the member became a candidate. |
| A removed member with a higher term than the leader never accepted its removal. | It compares the term of its last entry. |
| Ratis checks the timeout of a joining member only after that member's reply, or when nothing commits. On a busy shard, a change of members whose new gateway has gone never ends (found when [13 gateways were added](shard-growth.md#checks)). | The appender triggers the check after each failure. |
| Ratis ignores the higher term of a joining member, and would never add it (found by reading). | The leader reopens with that term. |
| When Ratis closes itself, our `close` returned early, and the files were reopened while in use. | Wait for the closed state. |
| A leader elected in a joint configuration keeps the old member's appender, and cannot add that member again. | `removeFormerFollowers`. |

As a last resort, a leader that commits nothing for 15 s is reopened.

## A second checkpoint download

`DiskFaultTest` once saw a wiped member load two checkpoints. An append request names the term of the previous entry, which
Ratis looks up in the log or in the latest checkpoint. If a checkpoint ended at a segment's last entry, that entry was purged,
and the next checkpoint removed the only record of its term. The leader still had every entry that the member needed, but
could not send the first. An idle shard's checkpoint always ends there.

`RatisStateMachine` now keeps the term and index of the last purged entry, so the purge limit needs no extra entry.

| The test's scenario, with a load delay of 4 s | Runs with two loads |
| --- | --- |
| Before the fix | 12 of 49 |
| Before the fix, with Ratis's metrics enabled (disabling them was the first suspect) | 2 of 21 |
| After the fix | 0 of 56 |

`RaftLogErasureTest` forces this alignment, and failed 3 of 3 runs before the fix. Only the leader retains log for a follower, so
a change of leader during a catch-up can still cause a second download.
