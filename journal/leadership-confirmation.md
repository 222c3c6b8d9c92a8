# Confirming a leader by heartbeats

## Problem

No answer may leave a shard until, after the request arrived, a quorum has confirmed the leader's term. The paged engine gets that from a
log entry. The oblivious engine answers cache hits without one, and needs a confirmation every 2 to 4 ms. No clock may decide it.

## Options

| Option | Why not |
| --- | --- |
| An empty log entry | Three fsyncs, and about five times the CPU time (below). |
| A lease | It trusts clocks, and a paused leader breaks it. |
| Ratis's ReadIndex | It needs hooks in the appenders, which are ours, and has the fault of the next row. |
| An empty append on the appender's connection | The follower handles that connection's requests in order, so the reply waits for the fsyncs of earlier entries. A redundant follower's appender also sleeps for up to 6 ms. |
| **A connection of its own for each follower** | Chosen. It costs one socket and two threads per follower, from a term's first call on. |

Only the first was measured. The others were ruled out by reading the code.

Each call takes the next sequence number, and the caller's thread writes a frame of 26 bytes to each follower. Up to 16 are unanswered, so the write
never blocks, and a distant follower adds one round trip, not up to two. The follower's connection thread compares the term without a lock and echoes the frame. The leader's
reader thread runs the callbacks. That is two wake-ups on the way to the first reply.

## Safety

Let the leader L of term T be confirmed for a call at time t. Each member of a majority, L included, was in term T at some time after t.

1. Ratis raises its term in memory before it grants a vote or accepts an entry of a later term. So none of them had done either in its current run.
2. Nor had one in an earlier run. Only a running member answers, and it runs only once its term is the highest of enough peers to include a witness of each vote that helped to elect a
   leader ([steps 2 and 4 of the vote threshold](vote-threshold.md#argument)). A restored disk therefore has a term above T before it answers.
3. A later leader needs a majority that overlaps this one, so none had committed an entry at t. The configuration is L's latest, and a joint one needs both majorities.

The operator's override of the vote threshold voids step 2, as it voids the durability of the log. So does a follower that resumes from an old memory image.

`LeadershipConfirmationTest` fails for each of these mutations, in one test each:

| Mutation | Test |
| --- | --- |
| The follower ignores the term | A deposed leader that reaches its followers again |
| A member that still waits for its peers answers with the term on its disk | A restored disk that lacks its vote |
| A reply confirms all calls so far | A reply to a heartbeat from before the call |

## Cost

Three members in one JVM on three cores of a busy machine, over loopback with TLS. Each figure is from three runs of 1,500 calls, one every 3 ms.
The CPU time is that of all three members, less the 340 to 400 µs that they used in 3 ms without calls.

| | CPU time | Latency, p50 | p99 | In the caller's thread, p50 |
| --- | --- | --- | --- | --- |
| Confirmation | 150–260 µs | 151–185 µs | 228–298 µs | 69–93 µs |
| Log entry of 100 bytes | 930–1,350 µs | 1.1–1.4 ms | 2.7–5.6 ms | 31–37 µs |

The two writes take 2 to 3% of a shard's thread at that rate. A sender thread would save it over half of that, for another wake-up in each confirmation. That was not tried.
