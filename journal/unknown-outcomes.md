# Unknown outcomes and slow nodes

## Problem

At 60 million records and 105,000 operations/s, three fault runs missed their goals. Their logs showed:

| Fault | Miss | In the logs |
| --- | --- | --- |
| One machine destroyed in each provider | 73 unknown outcomes | They came about a minute after the loss, when repair began. In that period one gateway had 460 stores over 1 s, and no round over 1 s. So the backup was the suspect. |
| A provider cut off | 376 unknown outcomes; the last refusal 10 s after its return | Refusals took 10 s to reach all requests and 12 s to end, so the partition was probably also lifted gradually. About 1,500 later refusals were for overload. |
| Pauses of 200 ms, 1% of the time | p99.9 of 126 / 346 ms | All 39 refusals and most stores over 250 ms were in the first 10 s, straight after an overloaded run, the stores at one gateway. Afterwards 0.88% of stores took over 100 ms, against 0.14% without pauses. |

## Causes

1. A log batch needed all four providers. A delete that had passed the barrier just before a provider
   vanished was committed and could never be backed up.
2. A log segment kept its replica set until the next checkpoint. Beside a dead node it needed both
   others, which are the sources of repair. Batches are sequential, so their delays added up.
3. With two slow nodes in a replica set, a quarter of the pages waited for them or for the 1.2 s timeout,
   and then the window filled.
4. A failed batch marked its nodes' copies incomplete, so every outage made every shard write a
   checkpoint on its return. This was found by reading, and its fix was not measured.

## Options for the backup

| Option | Verdict |
| --- | --- |
| Back up a delete before proposing it | Not built. A refused delete could take effect after a recovery, and its precondition is undecided. |
| Write every page twice, closing at two providers | Not built. It doubles the traffic, and a reader cannot tell which pads a torn batch left. |
| Pipeline the batches | Not built. It helps no outage, and hides damage. |
| Hedge a late batch on pads that are already durable | Chosen. It sends nothing without a fault except 64 to 512 pads per leader. |

A hedge only adds to the backup. The segment writes the same entries when it can, so a hedge needs no
repair and the test for damage is unchanged. Recovery tries every slot of pads on a hedge's page, which
spares any record of which were used. Consecutive hedges go to different providers, so a provider that
drops its own leaves a gap.

The first version hedged throughout an outage, 51 times in each, and spent its pads on empty entries.
It now stops 0.3 s into the silence unless a write waits, and needs 6.

## Options for rounds

| Option | Verdict |
| --- | --- |
| Avoid any node that is slow | Not built. A single pause needs no action, and nodes would fill unevenly. |
| Alternate between open extents | Not built. The sweep and the pad pool assume that slots are written in order. |
| Close new pages at the other providers | Not built. The late provider would know that it receives only pads. |
| Close the extent and resend the entries at six times the usual latency | Chosen. |

## Results

In virtual time: one shard, 3,300 operations/s, a mean round trip of 4 ms, five nodes per provider, no
retries. The first column has 8 seeds and the others 4, unless stated. The placement of new extents
also changed between the first two columns in the rows marked *.

| Fault | Measure | Before | Hedged backup | And moved writes |
| --- | --- | --- | --- | --- |
| A provider cut off | Unknown outcomes | 8 | 0 in 8 seeds | 0 |
| A dead node in each provider; in one, the others pause 40 to 80% of the time | Unknown outcomes | 21 | 0 in 8 seeds | 0 |
| The same with one such node * | Delete p99.9, ms | 1,291 | 114 | 78 |
| Two nodes pause together for 200 ms, every 2.5 s * | Store / delete p99.9, ms | 192 / 253 | 183 / 117 | 49 / 109 |
| The same for 2 s * | Store p99.9, ms | 1,239 | 1,501 | 50 |
| 1% pauses, with 10 to 30% steal time * | Store p99.9, ms | 49 | 62 | 48 |

The 1,501 ms came with 320 refusals, and with the adaptive write window, which shrinks during a stall.
A further 240 outages of 0.1 to 4 s, abrupt or node by node, with 3 to 15 nodes per provider, gave no
unknown outcome. Each of those 40 runs ended with the loss of all gateways during one more outage, and a
recovery that kept every acknowledged delete.

On a real cluster on one machine: one shard, 12,000 records, 3,300 `hospital` operations/s, a round trip
of 3 to 4.5 ms, five nodes per provider, data in memory, and faults by SIGSTOP. Each figure is from one run of 20 s.

| Fault | Measure | Before (016d4f8) | After (67ce6a0) |
| --- | --- | --- | --- |
| None | Fetch / store p99.9, ms | 43 / 57 | 43 / 54 |
| 1% pauses | The same | 41 / 55 | 42 / 54 |
| Two nodes pause together for 200 ms, 8 times | Store / delete p99.9, ms | 195 / 282 | 73 / 116 |
| Three providers stop in turn, for 3 s each | Unknown outcomes | 5 | 0 |
| In each provider one node is dead, and one pauses two thirds of the time | Unknown outcomes | 831 | 0 |
| | Stores over 100 ms | 24% | 0.07% |

## Wrong guesses

- Independent 1% pauses do not explain the p99.9 at full size. They added 2 to 4 ms in virtual time and
  nothing on the real cluster. A pause matters beside a second slow node, and the large cluster had nodes
  with up to 31% steal time. Its store p99.9 was over 100 ms without any pause.
- The leader is not slow to notice a provider's return: in virtual time its last refusal came within 7 ms,
  before and after these changes. The 10 s were not reproduced.

## A lost-pad bug on the way

The hedges changed every seed's random sequence, and seed 353 then failed `REDUNDANCY_RETURNS`. A provider
was wiped, and a deposed leader's late put gave an extent the 8 shares that the directory expected, but the
wrong 8. Its lost pads stayed in the pool, where they could have made an acknowledged store unreadable.
Comparing digests would cost a new leader about two million label computations at full size. Instead the
pads of any extent that may hold uncommitted shares are dropped: after a failed round, and at a new epoch.

## Outages after a key rotation

The promise check stopped a provider 0.8 s after a rotation and got 19 unknown outcomes. In virtual time,
135 outages within a second of a rotation gave 48 for deletes and 19 for stores, from two causes:

- Hedge pads of the old key were unusable at once. They now serve until new ones are durable, and the
  checkpoint that releases the old key waits for that.
- The sweep fenced extents whose pads were in rounds in flight. The directory rejected those stores, which
  could then not be refused. The leader now rewrites such a page without proposing its stores.

The same 135 outages then gave none.

## Stores that the directory rejected

A store that takes no page is proposed on a guess made at its arrival. When the guess was wrong, the directory
rejected it and the leader wrote it in a further round. An outage in that round left it unknown, since invariant 4
forbids a refusal after a proposal. The promise check met this about once in 400,000 calls.

| Option | Verdict |
| --- | --- |
| Refuse a rejected store | Not built. It is safe, but the invariant is binding. |
| Exclude each cause at arrival | Tried twice, for repeated keys. The check found another case each time, because deletes, late rounds and failed pages reorder writes after arrival. |
| Write every store | Not built. A busy record would take a page for each store. |
| Decide at the proposal, from applied state and the unapplied writes (`WriteProposer`) | Chosen. The order is final there, so the prediction is exact. |

The mistake was to look for the 504, which needs a rejection and an outage within milliseconds. The simulation now
fails on the rejection itself (`PROPOSED_STORE_IS_DECIDED`): 30 of 200 seeds before, and 0 of 600 after.
A prediction can still be wrong if an idempotency key expires between proposal and commit, five minutes after its use.

## Left

- A checkpoint starts again from its beginning when one batch fails.
- Hedges and resent entries both leaked; [faulty-providers.md](faulty-providers.md) has the tests and fixes.
- With three nodes in a provider, writes have nowhere to move.
