# The latency of a round across machines

## Problem

With 60 million records and 3,300 operations/s per shard, the p99 was 56 ms for fetches and 81 ms for
stores, against a limit of 50. How much of that is the design, and how much the shared hosts?

## Method

A local cluster with 3 shards and 30,000 records ran in a network namespace whose loopback traffic
passed through a user-space tunnel with a round trip of 3 to 4.5 ms. Its data was on tmpfs, and the
32-vCPU machine was otherwise idle. A scratch build timed each step. At 3,300 `hospital` operations/s
per shard, the client's p50 / p99 was 18 / 25 ms for a fetch and 23 / 38 ms for a store:

| Step | p50 / p99 ms |
| --- | --- |
| Wait for the round, which leaves every 9 ms | 4.5 / 9, calculated |
| Read from four providers | 6.0 / 9.7 |
| Write to four providers | 5.8 / 8.1 |
| Commit the log entry | 5.8 / 9.5 |
| A store of one page, at the shard | 17 / 26 |
| Of two pages | 24 / 32 |
| Of three or more | 33 / 66 |

At 6,600/s per shard the p99s were 25 and 33 ms. So the design fits the limit at both rates while CPU
time is there when a thread wakes up. With 16 cores on a busy host, the same build gave 37 and 55 ms.
The profile is flat: Raft's threads take 22% of a gateway's samples, and no method of ours 1%.

## Options

Two runs of 15 s each, at 3,300/s per shard, unless stated. Pages are from virtual time, at 36
operations per round.

| Option | Effect | Kept |
| --- | --- | --- |
| Deletes, backup confirmations and the 50 ms tick share the round's log entry | 1.51 to 1.02 entries per round. Store p99 48 to 43 ms in one run on the busy host, and no change in CPU time. | yes |
| Count a redundant follower's 6 ms pause from the request, not from the reply | Commit p99 9.5–10.2 to 8.8–9.9 ms, and 8.8–10.5 to 7.5–8.0 at twice the rate | yes |
| CUBIC without slow start after idling, in place of BBR | None. The guess was that BBR's pacing stretches a round's burst. | no |
| Pad a round so that a three-page record fits | Store p99 38–39 to 35–36 ms, for 3% more pages (1% at space factor 2) | no |
| The same for two-page records too | 31–32 ms, for 25% more pages (6% at space factor 2) | no |
| Both, only while the round delay is at least 1.5 times its setting | See below | yes |
| Keep the early relocations for records of three pages | Stores of three rounds fall from 0.44% to 0.12–0.17%, and those of two rise from 4.3% to 5%. Not timed. | no |
| Pipeline Raft appends | Not built: with one entry per round, an append is rarely in flight when the next is due. | no |

Padding was first dropped, because the disk limits one machine, and at space factor 2 only 2% of stores
take a second round. Then separate machines gave a store p99 of 49 to 54 ms, where a few milliseconds
decide. A slow network has fewer, larger rounds, so padding costs less there and gains more. Three
alternating runs of 20 s each, with a round trip of 4 to 6 ms and space factor 2:

| Operations/s per shard | Store p99 ms without, with | Pages per operation without, with |
| --- | --- | --- |
| 3,300 | 42–43, 37–38 | 0.30–0.32, 0.33–0.35 |
| 6,600 | 38–45, 38–43 | 0.26–0.27, 0.26–0.28 |

The first count of padding showed a cost of 1%, which was a mistake in the scratch
build: it raised the quota without padding the round.
