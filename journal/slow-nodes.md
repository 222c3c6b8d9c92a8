# Slow, distant and silent nodes

Figures in the first three sections are single runs of one shard at 13,000 operations/s in virtual time, with gets of 1 ms and puts of 3 ms.

## Pauses

Pauses of 200 ms, 1% of the time, gave release 0.2.0 a p99.9 of 340 ms on one machine. The first guess was that two paused nodes hold up
flushes until stores run out of credit. That was wrong: when tasks take no time, the p99.9 is the same with and without pauses.

When tasks take their CPU time, a shard of 3.75 million records had a p99.9 of 589 / 654 ms for fetches / stores. One stalled batch of
log pads was given up, which made the leader [filter its whole pad pool](pad-pool-and-stripe-index.md) for 469 ms. That scan is gone.
Whether it explains all of the 340 ms on a smaller shard was not traced. With 30,000 records and no CPU time, the p99.9 under pauses
is 19 / 28 ms on six and on seven nodes per provider.

## Hedges

The hedge threshold was three times the mean time of whole reads. A hedged read takes longer than the threshold, so frequent
hedges raised it to its maximum of 200 ms. The table has fetch latencies in ms, on seven nodes per provider and 20,000 records.

| The threshold learns | Silent node in each provider, p99.9 | Mild loss, p99 | Harsh loss, p99 |
| --- | --- | --- | --- |
| The whole read (0.2.0) | 203 | 52 | 144 |
| That, capped at the threshold | 188 | 44 | 137 |
| That, capped at half of the threshold | 36 | 22 | 65 |
| **When two thirds of the gets are answered** | 19 | 19 | 75 |
| When half are, capped at the threshold | 18 | 18 | 32 |

Without a fault the p99 is 12 and the p99.9 19. The last rule was not taken: it would adapt slowly to a congested link, where
hedges multiply the bytes. The chosen one hedges three times as often under mild loss.

Loss is a model of 2% packet loss: 4% of requests are 12 ms late, 0.05% (mild) or 0.2% (harsh) wait 200 ms for a retransmission timeout,
and each delays its connection's later requests. The store p99 rises from 11 to 21 and 53 ms. So loss still shows in the p99.

## A distant provider

All providers shared one stall threshold, which learned from the fastest. One that was 10 or 30 ms further away stalled every flush,
and with 32 nodes its extents were 16% and 8% full. With a threshold each, they stay 97% full, and the bytes per operation at 10 ms
fall from 11.3 to 8.9 KB. Log batches keep one threshold, because their stall is timed from the reply of every provider.

A real stall still closes the open extents if there are spare nodes. Under harsh loss they were 60% full.

## Tail latency in virtual time

All figures are single runs of `LatencyFixture`: one shard of 30,000 records, gets of 3 to 5 ms, puts of 5 to 7 ms and commits of 5 ms.
Tasks take no CPU time, links have no bandwidth limit, and faults affect only the requests to providers, not Raft or clients.
The figures show what the protocol costs. They do not predict a real cluster.

### Provider faults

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

`TailLatencyTest` checks five such faults on 5,000 records. Without hedges, its cases for pauses, late requests and packet loss fail at 131 to 217 ms.

The [waits of 13 s and the refusals at full size](full-size-runs.md) were not reproduced. The guess was that two failed nodes of one
stripe suspend all pads and so stop the flushes. On 300,000 records for 70 s, with repair tasks of 20 s, that fault wrote 347,000 slots,
against 150,000 when the second node only answered puts late. No operation failed, and the p99 stayed at 20 ms. Those extra writes
are free in this model and could saturate a real link. That was not tested.

### Fragments per read round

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

The charts were generated by `LatencyFixture.startCharts` of commit 28a3152b. The shorter wait after a provider silence (fa8c4ba) was reverted, because the fault suite had not run on it.

On 200,000 records at 13,125 operations/s, a quota of two lowered the fetch p99 only from 15 to 13 ms, and from 26 to 23 with slower
providers. At 20,000/s it changed nothing. That is too little to spend leakage margin on.

## Stalled flushes

A leader that was cut off from one provider handed over, and requests then waited 8.4 s. Its successor sent no flush for 4 s, until it had
compared its listings. The pool's headroom of 1,280 pages lasts a third of a second at 13,125 operations/s, whatever the shard's size, so
every stall of the flushes soon stopped stores and misses too.

The backlog may now take 1/200 of the shard before it uses credit. The cache gives up that memory, and the limits on pages in flight are unchanged.
The table has single runs in virtual time, on 2 million records at 13,125/s. All flush puts were held once, and cells are the fetch / store p99 of the next 8 s.

| Stall, ms | Before | After |
| --- | --- | --- |
| 300 | 14 / 17 | 14 / 17 |
| 600 | 17 / 36 | 15 / 17 |
| 1,100 | 369 / 516 | 15 / 17 |
| 2,500 | 664 / 1,544, and 7,946 refusals | 15 / 290, and none |

Raising the headroom itself was not built, since the sweep could then have had as many reads in flight. The guess that the headroom or the
write window also explained the p99 of 144 ms with distant providers was wrong: tripling both changed no p99 in virtual time.
