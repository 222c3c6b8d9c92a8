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
| The same, only when a round takes three times the usual latency | 0.03% | Chosen; now only for a provider without spare nodes. |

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

## What an early page tells the late provider

In virtual time, one provider withheld its put replies for 60 ms, 100 times. Of 2,000 stores sent in the
first 20 ms, it held the closing share of 495, and none of those was answered during the delay. Of the
other 1,505, 1,491 were. So a provider that also times clients learns where a store closed, 99.3% of the time.

The test "Store time, knowing the closing provider" measures what that is worth. For the stores that close
there, the provider names the label 0.17 of the time on a quiet shard (chance 0.12), and 0.25, 0.19 and 0.09 at 15, 30
and 100 operations per round (chance 0.12, 0.09, 0.03). That is four times the passive score, so it names no more
labels; it learns which quarter of its guesses to keep. It could not be hidden by a delay, since the provider
chooses how long it waits.

| Option | Verdict |
| --- | --- |
| No early pages | Four times the slow stores, which misses the goal above. |
| Write every store of a late round again, closing elsewhere | Not built. The provider could then force its share to be a pad, and each late round is written twice. |
| State it in the security page | Chosen at first. |
| No early pages if the late provider has a spare node | Chosen; see below. |

## The cost of waiting for all four

Early pages predate the resending of stalled rounds, which made them much less useful. In virtual time: one shard,
3,300 operations/s, a mean round trip of 4 ms, and the same seeds in both runs. Cells are store latencies with early
pages → without. The median moved by at most 0.1 ms, and no store failed.

| Fault | Seconds | Nodes per provider | p99, ms | p99.9, ms | Over 100 ms, % |
| --- | --- | --- | --- | --- | --- |
| None | 90 | 3 | 27 → 27 | 38 → 38 | 0 → 0 |
| Each node pauses for 200 ms, 1% of the time | 1,080 | 3 | 27 → 27 | 40 → 43 | 0.007 → 0.020 |
| | | 5 | 27 → 27 | 39 → 41 | 0 → 0 |
| 1% of requests are 200 ms late | 270 | 3 | 28 → 28 | **42 → 208** | 0.039 → 0.123 |
| | | 4 | 27 → 28 | 41 → 46 | 0 → 0.001 |
| | | 5 | 28 → 27 | 41 → 44 | 0 → 0.003 |
| Two nodes pause together for 200 ms, every 2.5 s | 90 | 3 | **113 → 188** | 203 → 213 | 1.2 → 4.4 |
| | | 4 | 32 → 41 | 49 → 56 | 0 → 0 |
| | | 5 | 30 → 30 | 48 → 52 | 0 → 0 |
| Each node pauses for 10 to 40 ms, 10% of the time | 90 | 3 | 35 → 35 | 45 → 47 | 0 → 0 |
| | | 5 | 35 → 36 | 46 → 49 | 0 → 0 |
| | | 9 | 35 → 36 | 48 → 50 | 0 → 0 |

The experiment with withheld replies was repeated with five nodes. With early pages, 993 of 1,034 stores that
closed elsewhere were answered during the delay, and 7 of 376 that closed there. Without, none of 1,420 was.

So stores wait where a spare node exists, and keep early pages where none does. The membership decides this, not the
nodes' health, which the provider controls. The change was not timed on a real cluster.
