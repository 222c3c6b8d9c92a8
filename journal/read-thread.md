# Reading rounds on a second thread

Pairs are fetch / store, and times are ms.

## Problem

A full shard's thread was 76 to 91% busy at 13,125 operations/s ([time-table-one-shard.md](time-table-one-shard.md)). Starting rounds' reads and handling their replies were 53% of its profile.
The oblivious engine may become the default only if it saturates at 0.9 times the rate of release 0.4.0, with a p99 that is no worse.

## The question for separate machines

One machine cannot hold a full shard with full pads, and has no network. With 3.75 million records: does the engine meet that condition?
What do the read thread, the hedge delays and the limit on running jobs each change? [one-shard-gate.md](one-shard-gate.md) has the comparison.

## Options

| Option | For | Against |
| --- | --- | --- |
| Faster permutations | They were 12% of the profile. | A table of all positions takes 200 to 400 MB. A cache of dummy slots' positions would make the time depend on which slots are real. |
| Only the sockets on another thread, as in the paged engine | A change of one line | Positions, labels and AES-SIV stay, which are two thirds of the work. Each reply still wakes the shard's thread. |
| **The whole read on a thread with its own sockets and `NodeTable`** | One hand-over each way for each provider | Two views of the nodes' health. Gets no longer count for the barrier. |

Each read passes the results of the leader's listings, so a lost piece is still rebuilt at once. When the read thread sees a node fail or restart, the leader probes that node itself.
Forwarding the replies' states was rejected: two threads could deliver an old incarnation after a new one.

The leakage suite attributed a get to the log entry during which it was sent, so 26 of its checks lost their samples. Its read thread now runs tasks at once.

## Each change by itself

A patch that is not committed switched variants every 5 s, within one run on 31 virtual machines. Cells are the median p99 of a second at 13,125/s, over all operations.
The first run had 9 seconds of each variant, and the second 24. Their interquartile ranges span 4 to 49 ms, so only large differences count.

| Variant | First run | Second run | Kept |
| --- | --- | --- | --- |
| Reads on the shard's thread | 60 | 70 | |
| **The read thread** | 66 | 54 | Yes |
| Probes hedged after 5 ms; after 15 | 66; 45 | 55; 54 | Three times their median latency |
| Gets hedged at 1.5; 2; 3; 6 times the median | not run; 56; 66; 67 | 53; 56; 54; not run | 3, unchanged |
| Probes and heartbeats twice per round; once | 45; 47 | 54; 49 | Twice, unchanged |
| A second log entry in each round delay | 58, against 66 | | No |

In the first run the rows without their own value hedged probes after 5 ms, and in the second after 15. Saturated, the read thread gave 21,900/s against 20,300, while jobs were the limit.

**The read thread gains less than the guess.** It takes 0.35 to 0.45 cores, which is about a third of the two threads' work and not 53%: the earlier profile had no system calls.
The shard's thread is still 60 to 68% busy at 13,125/s, and 83 to 86% when saturated. Its profile is flat:

| Shard thread at 13,125/s | % |
| --- | --- |
| Applying log entries | 19 |
| Admitting requests, with the records' ciphers | 18 |
| Sending log batches and probes, in TLS and the kernel | 14 |
| Polling for work | 9 |
| Sealing log batches | 7 |
| Reading replies of puts and probes | 5 |
| Assembling and opening missed records | 5 |
| Building the status, which visits every array several times | 3 |

## Jobs limited the saturated rate

In four of five saturated windows the fetch p99 was 330 to 520 ms, while workers were 30% busy: rounds waited for jobs. A provider's running jobs could write 64 MiB in all, and a full shard's
level 2 job writes 55 MB. So the closing provider, which needs about 1.7 jobs at once, mostly had one.

| Limit, switched every 15 s during a load | Records/s |
| --- | --- |
| 64 MiB | 6,829; 6,473 |
| **256 MiB** | 9,723; 9,048 |
| 256 MiB, and 12 puts in flight for 4 | 9,838; 9,450 |

An earlier cycle, just after the workers had started, gave 1,410, 3,028 and 6,368. Three cycles with the jobs on the two other gateways, by mistake, showed no difference: 4,700 to 8,800.

## Nodes did not read 16 KB for a slot

That figure divided all of a node's disk reads by their number. By thread, the pad providers' rounds read 4 KB for each slot: 110 MB/s. The scrubbers of both engines, which shared the machines, read 280 to 380 MB/s.
A scrubber's sequential reads also started read-ahead, whose window is 8 MiB on these disks. It now prefetches exactly one chunk, and reads 130 to 150 MB/s where that of 0.4.0 reads 200 to 310. The effect on latency was not measured.

## A paused node made workers late

A write waits for one slow node for 750 ms plus four times the other nodes' latency, and a job was late after 0.8 s. So under load one paused node made the leader abandon and suspend every worker.
A worker now reports that wait, and the leader does not count it. `WorkerTest.pausedNodeAbandonsNoJobOfAHealthyWorker` abandoned six jobs without the change. Its first version passed either way, because its nodes answered in 0.5 ms.
