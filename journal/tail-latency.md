# Tail latency in virtual time

All figures are single runs of `LatencyFixture`: one shard of 30,000 records, gets of 3 to 5 ms, puts of 5 to 7 ms and commits of 5 ms.
Tasks take no CPU time, links have no bandwidth limit, and faults affect only the requests to providers, not Raft or clients.
The figures show what the protocol costs. They do not predict a real cluster.

## Provider faults

The load is 6,560 operations/s for 20 s (10 s for the distant providers). Pairs are fetch / store latencies in ms. No operation failed.

| Fault | Nodes per provider | p99 | p99.9 |
| --- | --- | --- | --- |
| Pauses of 200 ms, 1% of the time | 6 | 20 / 19 | 36 / 48 |
| The same | 48 | 20 / 19 | 35 / 55 |
| 1% of requests 200 ms late | 6 | 23 / 19 | 38 / 53 |
| The same | 48 | 23 / 19 | 36 / 54 |
| 2% packet loss, with a retransmission timeout for 0.2% of requests | 48 | 37 / 61 | 138 / 75 |
| 30 ms more to all providers | 48 | 50 / 49 | 65 / 79 |
| A silent node in each provider | 48 | 20 / 19 | 35 / 48 |
| That, and a second silent node, or one that answers no put | 48 | 20 / 19 | 35 / 48 |
| One node's puts are up to 2 s late | 48 | 20 / 19 | 36 / 48 |
| One node answers everything 700 ms late | 48 | 25 / 19 | 39 / 48 |

`TailLatencyTest` checks five such faults on 5,000 records.

The [waits of 13 s and the refusals at full size](full-size-runs.md) were not reproduced. The guess was that two failed nodes of one
stripe suspend all pads and so stop the flushes. On 300,000 records for 70 s, with repair tasks of 20 s, that fault wrote 347,000 slots,
against 150,000 when the second node only answered puts late. No operation failed, and the p99 stayed at 20 ms. Those extra writes
are free in this model and could saturate a real link. That was not tested.

## Fragments per read round

A record takes one page of a round for every eight waiting fetches, from 1 to 4, so a moderate load reads one fragment per round.
The experiment raised that minimum in `RoundPlanner.planReads` for rounds with decoys. Latencies are at 3,300 operations/s plus
20 charts of 32 random records per second, for 30 s. Leakage is the row "Two fragments of one record" of
`verify leakage --small --workload busy --virtual-load N`, with 500 samples and one seed. Its limit is 0.05.

| Minimum fragments | Fetch p99, ms | Fetch p99.9, ms | Chart p99, ms | Leakage at a load of 5 | At 20 |
| --- | --- | --- | --- | --- | --- |
| **1, the default** | 19 | 32 | 44 | 0.008 | 0.030 |
| 2 | 13 | 20 | 28 | 0.004 | 0.034 |
| 4 | 12 | 14 | 21 | 0.020 | 0.082 |

The quota does set the fetch p99 and the chart time. Four fragments exceed the leakage limit. Two meet it in these runs, but are not
the default: the rows for large records, other loads and chart confirmation were not run with them.

The shorter wait after a provider silence (fa8c4ba) was reverted, because the fault suite had not run on it.
