# Timeouts of the oblivious engine's bulk transfers

## Problem

On starved cores, jobs failed without any fault: 12 of 1,400 attempts on one cluster, and 98 on another. Columns were left incomplete too, and the scenario torn-tails
[never became fully redundant](engine-fault-tests.md). All limits were fixed:

| Limit | Effect under load |
| --- | --- |
| A put has 3 s and 1 µs per byte | It ignores the puts before it on the same connection, and the node's load. The retry repeats the whole job, and so adds load. |
| A write waits 750 ms for one late column | When all nodes take 700 ms, one that takes 1,100 ms loses its column. |
| A written job fails 500 ms after its nodes count as unreachable | One probe that takes 1.2 s at two nodes discards finished work, although no other layout exists. |
| A node that replies may lack pieces for `node_replacement_seconds` | New incomplete columns arise faster than repairs start. A wiped node, and each step of a rolling restart, waits 60 s. |

## Options

| Option | Result |
| --- | --- |
| A fixed put timeout of 30 s | Rejected. A connection is only reopened when a request expires, so a healed partition would last up to 30 s longer. |
| Resend a put that timed out | Rejected. It cannot tell two dead nodes from two slow ones, so a spare would take over late. |
| **Add the node's unanswered bytes and twice its recent peak latency** | Chosen. The first put to a silent node still expires after 3.5 s. A put that expires counts as a sample, or a latency above the timeout would never be learned. The peak is at most 6 s, and halves every 8 s. |

The wait for a late column grows by four times the other nodes' median peak, so one slow node among fast ones is still abandoned after 750 ms.
A written job waits while its provider has no layout. Pieces are repaired after 5 s, which lets scheduled jobs replace the log pads and level 0 of a small shard first.

## What longer timeouts broke

A test with two silent nodes and one spare at each provider, in virtual time, showed that the put timeout was also the way to fail over. Jobs that had started on the old nodes
finished only 7.0 s after the fault, and stores were refused for 1.8 s.

| Change | Jobs finish again after |
| --- | --- |
| A write does not wait for a node that has left other bulk requests unanswered for the whole limit | 7.0 s. The first guess, that each job waited 750 ms for the remaining dead node, was not the main cause. |
| **The leader fails a running or written job once its probes show that spares must replace its nodes** (`LayoutCheckingRunner`) | 1.5 s, of which 1.2 s is the probes' timeout |

## Two of six nodes down

With six machines and two down, no layout has its quorum of five, so stores are refused, as on the paged engine. Jobs stop too, so fetches that miss the cache are refused once the lag is used up.
Writing 2+2 stripes to the four remaining nodes was rejected. It doubles each node's use of space during a fault, and a quorum that follows from the nodes that happen to be up has lost data before.
With a seventh machine, service continues.

## Not changed

- A connection refuses requests above 16 MiB of unsent bytes, which eight unpaced jobs on one worker thread can reach. A failed array now logs its last failed put, and no run has shown this cause.
- Gets of rounds and puts of log batches keep 1.2 s, since their clients time out after 1.5 s.

## A node whose puts hang

The paged engine's test of tail latencies, ported with its limits, has 5,000 records at 6,560 operations/s. So its lag is about 0.3 s, where a full shard has 4.5 s.

| Fault for 5 s, with 8 nodes per provider | Before: refused; fetch p99, ms | After |
| --- | --- | --- |
| One node answers no put | 821; 945 | 0; 40 |
| One silent node at each provider | 0; 589 | 0; 454 |
| Both | 7,229 | 7,532; still open |

A node's silence counted all bulk requests, so its replies to gets made each write wait the whole 750 ms again. It now counts puts alone, and is subtracted from the wait.
A node that has missed a write also gets no new array until it has stored a probe. The two changes were not measured separately, and other changes of the same day are in the second column.

A limit of 250 ms for jobs that requests wait for was rejected. The jobs that create a shard are unpaced too, and cold nodes would lose their columns.
With two such nodes a write lacks its quorum, and waits for the put's timeout of 3.5 s. Only the leader knows whether spares exist, and its probes show no fault at a node that answers them.

## A stalled log batch

A batch waited for two of its three nodes without a limit, and all later batches waited behind it. With 1% of all requests 200 ms late, that happens to one batch in 3,000,
and the p99.9 of stores was 18 or 214 ms, by the seed. Its stores are now logged again in the next extent, which closes at another provider.

| Trigger | Result |
| --- | --- |
| Six times the median latency of batches | Rejected by argument. A shared disk that stalls would get 19 MB of new pads just then. |
| The same put again | Rejected. On a real connection it queues behind the first. |
| **Six times the latency of the batch's own first copy, and at least 30 ms** | Chosen. A stall of all three nodes moves nothing. |

It spends no provider's retry budget, because an empty budget refuses stores. Its own allows four moves, and then one in 5 s.
