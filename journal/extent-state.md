# Maintained state of extents, and redundancy by machines

## Problem

On a shard of 3.75 million records, scans of its 2,500 extents took over half of the shard thread: the status 17%, the
listings 28%, and the search for repairs 9%, or 60% during a repair. That repair took 24 minutes and refused 45% of requests.

Repair also counted nodes. With three machines of three nodes and two machines down, it moved all three copies to the third,
and `status` was healthy. Losing that machine then cost 2,389 of 3,000 records. Both faults were in the same classes.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| Which extents does a node hold? | `CopyIndex`, in the leader, loaded in slices of 32 and updated from applied commands | An index in the directory, which followers would pay for and not use. Grouping by replica set: random spares make hundreds of sets. |
| What does a listing cost? | Slices of 128, and a period of 8 ms per extent on the node. That is 125 entries a second for each node at any size; at 2,500 extents it was 1,250. | One digest per listing. It needs a new message, which nodes of 0.2.0 reject, and open extents and failed batches make digests differ without a fault. |
| Which extents lack a copy? | A flag for each extent and provider, set in the event that changes a copy. A change of a node starts a scan in slices. | Assessing with the nodes' current state: a node that fails and returns between two ticks would leave a flag that nothing clears. |
| What is repaired next? | A queue by surplus pieces, with separate sets for parts whose target is busy and parts that cannot start | A cursor that stops at a busy target, with which one slow node blocks its provider for 120 s |

The price of the longer period is that a share which the scrub drops is repaired after up to 20 s at that size, not 2 s. A restart is still
listed at once. A check of labels now completes a repair, which would otherwise wait for the next listing.

The simulation compares all of this with a scan every 73 ms of virtual time.

**A wrong guess.** With the scans gone, repair seemed bounded. But the barrier releases all finished repairs in one task, each
started its successor, and each request needs an extent's labels: 470 tasks of over 5 ms in one repair, with up to 10 ms from
this cause (`tools/simulation/run large-shard --phases repair`, on a busy machine). Each repair now starts in its own task.

## On separate machines

One run had a full-size shard at 6,560 operations/s and eight one-core nodes per provider, of which two were destroyed. The repair ended after
7.5 minutes. The p99 over 10 minutes was 94 / 118 ms, against a target of 100, and 20 fetches were refused in one stall of 1.5 s whose cause is
unknown. The tail came from the first 40 s, with reconstructions and the rewriting of the log. The targets were 70 to 85% busy, and the sources 35 to 45%.

The backlog's first four minutes suggested 15 minutes. It hardly falls until every extent has one of its two pieces back.
Rebuilding both from one read would halve the reads, but needs a new message between nodes, and was not built.

## Machines

A spare must add a machine, unless whole copies already cover all of the operator's machines. So no repair or drain lowers
the number of machines below what the layout needs, and nothing has to move back after an outage. Pieces that 0.2.0 gathered, or that
date from when a provider had fewer machines, count as lacking a copy and are moved.

The alternative was to put a dead machine's pieces beside others for the time being, and move them back. That protects against
one more disk failure during the outage, but copies everything twice and raises the other machines' disk use by up to half. It
was not built.

A stripe needs as many machines as columns. If a drain leaves fewer, or the only spare has failed, the sweep rewrites the extent.
With a failed spare the new extents lack a piece until it returns; the alternative was a drain that never ends.

## The delay before a replacement, across leaders

| Option | Why not |
| --- | --- |
| A directory command that records an outage | Gateways of 0.2.0 cannot apply it during a rolling upgrade. |
| Followers probe every node | A gateway that restarts and takes its shard back has no history, and that is the commonest change of leader. |

The directory already shows the outage: a leader with a spare at once opens extents without the node. The age of the first extent
after the node's newest one is the estimate. It is too long for a node that placement seldom chooses, which only starts
some copies early.

## False reports of bad shares

`vadelma_bad_shares_total` rose with no fault on separate machines. A batch commits at k+1 of k+2 nodes, its pages can be
read at once, and gets and bulk puts have separate connections. So a get can reach the last node first. With one node's flushes
50 ms late, the simulation counted 4 such shares in 2 s. A missing piece no longer counts if its node had an unanswered put for the
extent when it was asked. Counting only listed, closed extents was simpler, but would not report a corrupted open extent.
