# Zones

## Problem

With two gateways in each of three sites, round-robin placement gave every site a majority of one shard, under a healthy status. Losing one site
refused 26 of 60 reads. The cluster's documents (keys, credentials, membership, shard map) have the same fault, because every gateway voted on them.

A group survives the loss of a zone only if that zone holds *less than half* of it. "No majority" is too weak for the documents: with exactly half
lost, requests are still served, but no change is possible, and so the zone cannot be replaced.

## Placing replicas

| Option | Result |
| --- | --- |
| Sort the gateways so that zones alternate, and keep the rotation | Fails where zones differ in size, and with standbys. |
| Take the next gateway in the rotation whose zone is unused | With the order `aabbcc`, the first gateway of each zone follows four shards and the second none. |
| Store the assignment, and move as little as possible | Fewest moves, but a new replicated document, which a recovery would need too. |
| **Greedy, shard by shard** | Chosen. Each follower comes from a zone with the fewest members of its group, and is the gateway there that follows the fewest shards. |

Only the last was built. It keeps the leaders of a cluster without zones, so adding zones moves no cache: six gateways as `aabbcc` moved one replica of each of six shards, and no leader.
It also spreads further than required, so that five zones get one of five replicas each. A shard depends on all earlier ones, so the last result is cached.

Valid placements are not enough. The balancer replaced the first surplus member by the first missing one, which takes `a1 b1 c1` to `a2 b2 c2` through
`a1 c1 a2`. `MemberPlanner` chooses the pair that keeps the spread. The valid groups are the bases of a partition matroid, so each surplus member has such a partner while
all gateways run. If the partner is down, the move waits. Ratis changes both members in one joint configuration, which survives a zone if both halves do.

## Votes on the documents

Three gateways in three zones cannot gain a fourth voter, or replace one, without one zone having two of four votes.

| Option | Result |
| --- | --- |
| Refuse such layouts | Gateways could only be added in pairs, and a replacement would still pass through two of four for its whole drain. |
| A majority of zones, each by its own majority | With two gateways per zone, two single failures stop all changes. |
| Let the other half win a tie | Unsafe. `b c` is then a quorum of `a1 a2 b c`, and `a1 a2 b2` one of the next membership. |
| Weights | No step would reach half, but every count of answers becomes a sum, and the catch-up rule needs a new proof. |
| **Learners** | Chosen. The largest zone gets one vote fewer than the others together, and its further gateways do not vote. |

Drained gateways were already acceptors without a vote, so Paxos is unchanged. But "voter" had a second meaning: a gateway that may hold log entries or write under a key. The
vote threshold, splits and the retirement of keys must still wait for learners, and use `listUndrainedNames`.

A gateway joins a cluster with zones as a learner. `VoterPlanner` then moves one vote per step, always the one that leaves the largest zone the smallest share. With three
voters, a replacement within a zone has two of four for one step. That is the one state with half, and `status` reports it if the command stops there.

A starting voter must hear from so many others that the silent ones and itself are no majority. For a learner beside three voters that would be all three, and so the
replacement of a lost gateway could not serve before it votes. A learner needs only a majority: it overlaps every majority of the present voters, and of those one step earlier or later in a voter other than the learner.

Release 0.4.0 ignores unknown keys in messages, and would count learners as voters. So the first zone needs an answer from every undrained gateway, with a later release.

## Two zones are refused

Two zones could be accepted with a warning, and would spread the replicas. But one of them must hold a majority, and a label that looks like protection is how the problem began.
An operator who is left with two sites removes the zones, which states the loss of protection.

## Restarts while a zone is lost

A restarted replica needs both others of three, or three of the other four ([vote threshold](vote-threshold.md)). So only five replicas in five zones allow it.
With three, the remaining replica cannot prove safety even if it has led all along: the two others may have formed a later term behind a partition, and the restarted one's disk may have lost that.
A replica that reports its last state to its peers when it stops cleanly could be let in. That was not built, because the stop itself leaves the shard without a majority.

## Checks

All on one machine, on three cores, with three nodes per provider.

| Check | Result |
| --- | --- |
| killed-zone and isolated-zone | Pass. With the zones removed from their layout, 34 of 70 and 17 of 53 calls fail 5 to 10 s after the fault. |
| Six gateways as `aabbcc`, without other load; one zone frozen, and after its replacement another killed | Every shard took a store within 1.2 s, and within 1.1 s. |
| The replacement of the frozen zone | 108 s for nine steps, each of which waits for the frozen gateways' timeouts. The last replica moved after about 40 s. In 221 reports from before the fault to the end, no zone had two replicas of a shard, or over two of five votes. |
| Six gateways as `aabbcc`: a split from two shards to six, then a gateway of `a` replaced by one of a fourth zone | In 71 reports no zone had two replicas of a shard, or over two of six votes. |
| Five gateways, zones and replicas; one frozen, and another killed and started | The restarted gateway served every shard 0.4 s after it was listening. A third could then be killed. |

Round trips between zones have not been measured.
