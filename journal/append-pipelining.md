# Pipelined Raft appends

## Problem

At a round trip of 4.8 ms, a slow store spent 12 to 20 ms in its commit. `FollowerAppender` had one request in flight per follower.
Log entries leave every 3 to 4 ms, so most waited up to a round trip for the previous reply. Allowing four uncommitted entries did not
change that. [round-latency.md](round-latency.md) had dismissed pipelining when a round had one entry.

## Design

Up to four requests are in flight to a follower that completes the quorum, or whose fastest recent reply took at least 2 ms. A redundant follower
that is near keeps single batches every 6 ms. Pipelining alone would cost one fsync per request behind a slow disk, so the follower merges the
requests that have arrived. The frames are unchanged, and a follower of 0.2.0 answers them one by one.

Replies carry no position that the leader uses, so their order is what makes an acknowledgement true. After a rejection with more requests in
flight, `PeerConnection` therefore refuses the next request, and the appender reconnects.

## Measurements

Three members in one process on an idle machine, behind proxies that delay each direction. Entries of 4,000 bytes left every 1 to 7 ms.
Each cell is the range of three runs of 1,500 entries, in ms from the proposal to its application. A fixed order of the variants favours the later ones.

| Variant | Fixed round trip of 4.8 ms: p50 | p99 | 2.4 ms plus exponential delays, same mean: p50 | p99 |
| --- | --- | --- | --- | --- |
| One request in flight | 8.3-9.9 | 13.7-19.0 | 7.6-8.4 | 13.5-19.2 |
| Pipelined to the follower in the quorum | 6.1-6.4 | 9.1-11.6 | 5.6-6.5 | 10.2-12.2 |
| Pipelined to both | 6.1-6.9 | 7.4-10.9 | 5.2-5.4 | 9.4-9.7 |
| The same, preallocating 128 KiB of log instead of 1 MiB | 6.1-6.6 | 6.9-12.1 | | |
| The same as the third, on tmpfs | 6.1-6.7 | 9.3-11.3 | | |

The third row was kept for distant followers. The first rule took the last reply's time, which would double a redundant follower's fsyncs
just when a shared disk is slow. The rule that selects followers was not timed.

A commit now takes one round trip, one fsync (the leader's runs beside the follower's) and ten thread wake-ups. All but the round trip
take about 1.3 ms together, the proxy's four wake-ups included.

| Option | Verdict |
| --- | --- |
| Commit and apply on the appender's thread, and reply from the follower's log worker | Not built. It removes three of the ten wake-ups, by reflection into Ratis's locking. |
| ReadIndex for fetches | Not built. A fetch's log entry leaves beside the probes of the providers, which it must also await. Only the fsync would be saved, and an entry must still follow each request, or backup batches show a quiet shard's deletes. |
| Propose a durable log batch without waiting for the pacer | Not kept. In virtual time at that round trip, the store p50 fell by up to 0.7 ms and the p99 stayed near 20 ms, for up to 3% more log entries. |
| A lease for fetches | Rejected. The providers' round trip would remain, and correctness would depend on clocks. |

Ratis interns each `TermIndex`, and scans the tables of all terms at every 4,096th. One such scan took 46 ms. Its effect on commits was not measured.

## Tests

`PipelinedReplicationTest` fails with one request in flight, and when a reply acknowledges the leader's whole log. It did not fail when
a connection with unread replies was reused, so that rule moved into `PeerConnection`, where `PeerNetworkTest` checks it.
