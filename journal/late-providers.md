# Stores while a provider is late

## Problem

A round waited for two of three nodes at all four providers. If each node is slow 1% of the time, two
nodes of some provider are slow together 0.12% of the time, and the goal is under 0.1% of operations
slower than 100 ms.

## Options

| Option | Slow stores, calculated | Verdict |
| --- | --- | --- |
| Wait for all four | 0.12% | |
| Send an overtaken put again | near 0 if requests are reordered | Not built. A connection delivers in order, so it would help only against injected delays. |
| Commit each provider's pages by themselves | 0.03% | Not built. It takes four log entries per round, and Raft is a tenth of a gateway's CPU. |
| The same, only when a round takes three times the usual latency | 0.03% | Chosen. |

With 1% of requests delayed by 200 ms at 35,000 operations/s, one shard committed 107 pages early in
6,336 rounds, and 0.045% of stores took over 100 ms. The change was not timed against its parent.

## Hazards

- A provider may be late because it was rolled back, and then the page's old pads are gone. The round's
  acknowledgements had been what proved that each node was checked. An early page now needs every copy
  of its four extents to be checked and complete, and a barrier in place of the late provider's reply.
- Replacing a node must copy an early page's closing share even if its round then failed.
- A listing that overtakes a delayed put made the copy look incomplete, and two such listings would
  drop an extent's pads. Listings now skip extents with unanswered puts.
- Missed at first, and found by `SharesTest`: when a provider's puts hang for good, an early store
  committed, waited for the stalled backup and ended as "outcome unknown" where it used to be refused.
  No page is now proposed early while the backup lags.

The quarter of the pages that close at the late provider now moves to other nodes; see
[unknown-outcomes.md](unknown-outcomes.md).
