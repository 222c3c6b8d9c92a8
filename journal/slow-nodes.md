# Slow, distant and silent nodes

All figures are single runs of one shard at 13,000 operations/s in virtual time, with gets of 1 ms and puts of 3 ms.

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
