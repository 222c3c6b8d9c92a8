# Hedged rounds

## Problem

A round needs all 16 data nodes of four providers. If each is paused for 1% of the time, 15% of the rounds wait for up to 200 ms. A hedge reads five slots for one, so it can also sustain an overload.

## Measurement

`PausedNodesTest` runs 12,000 rounds of 48 slots, 5 ms apart, on the real store in virtual time. A round trip has a median of 0.4 ms and a 99th percentile of 2 ms. There is no queue at disks, and no commit.
The 1% of pauses has two readings, so it runs both: a node stops for 200 ms, or single requests take 200 ms while later ones overtake them.

Cells are p99 / p99.9 in ms, and the slots requested per slot. Each row changes one thing.

| | Paused nodes | Delayed requests |
| --- | --- | --- |
| No hedge | 190 / 200; 1.00 | 201 / 202; 1.00 |
| **Chosen** | 3.5 / 4.0; 1.05 | 4.1 / 4.8; 1.10 |
| A node is late while any of its gets is, as specified | 3.5 / 4.0; 1.05 | **194 / 201; 1.90** |
| Each round waits for its own timer | 4.1 / 4.9; 1.06 | 4.1 / 4.9; 1.06 |
| No guard against overload | 3.5 / 4.0; 1.05 | 4.1 / 4.7; 1.10 |
| A least hedge delay of 1 ms, for 3 | 2.2 / 2.9; 1.31 | 2.5 / 3.6; 1.34 |
| A least delay of 6 ms, as in release 0.4.0 | 5.0 / 6.9; 1.05 | 7.0 / 7.9; 1.05 |

## Decisions

**A node stops being late when it answers a later get.** I first built the specification's rule. At 200 rounds a second, 1% of delayed requests keeps each node late most of the time.
The guard takes that for an overload and forbids the hedges, while hedges at once double the reads. A paused or overloaded node answers no later get, so the new rule treats those as before.

**Hedging at once gains little here:** 0.6 ms, since the timer is only 3 ms. It saves the whole timer in every round while a node is dead, and that timer grows with the latency.

**The guard costs nothing here,** and `SlotReadTest.overloadOfAllNodesCausesNoHedge` shows what it prevents. A hedge that it forbids is tried again after each further delay.

**The usual latency is a median.** The 40 gets that queue at a paused node return together. By calculation they would raise a moving average elevenfold, even with each sample capped at the delay.

**Items are hedged, not gets.** A get mixes arrays of different layouts. If one incomplete array made the whole get a hedge, it would multiply that node's reads for 30 minutes.
Which items are hedged follows only from positions and from the nodes' behavior. Hedges that are sent at once merge into the round's gets, so each node still receives one.

**The late node is still asked.** Its reply is what ends its lateness, and it keeps the round alive if two more nodes pause.

**Bulk gets use the same code,** with their own delay of at least 300 ms, so that a job outlasts a pause instead of reading five times.

A rebuilt slot costs 1.8 to 2.3 µs more than one that is read directly ([array-store.md](array-store.md)).

No latency was measured on real nodes. One functional run used 31 processes on two cores: after the leader was killed, and one data node of each provider was killed and another stopped,
all 2,000 records read back without an error.
