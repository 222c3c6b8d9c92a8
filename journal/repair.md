# Repair after the loss of a machine

## Problem

At 60 million records and 105,000 operations/s, one of 48 one-core machines in each provider was
destroyed. After 10 minutes 87% of the extents were repaired, and the p99 had risen from 56 / 81 to
85 / 142 ms. From the code and that run's counters:

- The lost node's new copies went to the next nodes on the ring, which were also sources of its repair.
  The fullest node stayed at its reserve, and disk writes rose from 37 to 48 KB per operation, far
  more than repair copied. The rest was probably compaction.
- Reads preferred the node with the fewest outstanding requests, and so each repaired extent's idle spare.
- Both sources sent every share, and read each from disk separately.
- The rate limit was at the targets, of which there are many, not at the four sources.

## Model

A scratch program ran the production placement and read planning for 48 nodes and 32 shards of 545
extents, each shard replacing one every 2.7 s. Rounds read 16 random shares. Copying is a flow that
shares each source's rate limit; CPU and latency are not modelled. Ranges are over three lost nodes.

| Change | Before | After |
| --- | --- | --- |
| Displaced copies go to the emptier of two random nodes: fullest node (23.8 GB before the loss) | 24.7 GB, its reserve | 24.0–24.2 GB |
| The same: new writes at the busiest node (mean 14.2 MB/s) | 18.6–18.9 MB/s | 15.0–15.3 MB/s |
| Reads by greedy set cover: `Get` requests per round and provider, no fault | 1.6 | 1.0 |
| The same: worst shard after the repair | 5.6–6.5 | 1.0 |

Set cover ignores queue lengths except in ties, so it skips nodes that have been silent for half the
hedge delay. With 1.5 nodes per shard, every third node serves twice the reads of the others.

| Limit per source | Delay before replacement | Time to three copies | Copied, of 20.6 GB |
| --- | --- | --- | --- |
| 16 MiB/s | 60 s | 629 s | 13.0 GB |
| **32 MiB/s** | **60 s** | 384–412 s | 15.4–16.1 GB |
| 32 MiB/s | 30 s | 389 s, against 412 | 16.2 GB |
| 64 MiB/s | 60 s | 257 s | 17.7 GB |

The sweep frees the rest, since repair already took the newest extents first. The delay stays at 60 s,
so that a reboot moves nothing. Six repairs per shard and provider overlap the listings and the commit
of each extent, and keep a target at a few MB/s.

**Wider placement was rejected.** Arcs 2, 4 and 32 times as wide need 1.4, 2.5 and 8.9 `Get` requests
per round and provider, all the time. The guess that they add sources was wrong: three consecutive
nodes always leave four. Random sets would add sources, but at the last of those costs. One fixed copy
for reads and two random ones was rejected on paper: some nodes would get five or six open extents
where the mean is two, and the loss of the fixed node would scatter its shard's reads for a whole sweep.

## Local cluster

Nine nodes per provider, 6 shards on 3 gateways, 300,000 records, 4,000 `hospital` operations/s, 15 ms
rounds and a replacement delay of 5 s, on 16 cores, loopback and a disk shared with builds. One node
was killed. Each column is one run. Latency is the gateways' own; its first row shows the noise.

| | Old | New | New, with warm-up |
| --- | --- | --- | --- |
| Requests over 50 ms before the loss | 1.3% | 5.9% | 2.2% |
| The same during the repair | 14% | 30% | 4.8% |
| Duration of the repair | 8.1 s | 11.7 s | 11.4 s |
| Sent by the busiest source | 46 MB/s | 16 MB/s | 18 MB/s |
| The provider's packets per round, before and after | 5.7, 6.1 | 5.2, 5.2 | 5.2, 5.2 |
| Optimizing compiler's CPU per node during the repair | 1.8 s | 2.9 s | 1.7 s |

The sources reach about their limit, of which they send half. With free links and spare cores the old
code, which had no limit there, is faster. So this confirms the model's rate and the saved bytes, not
the time or the latency on one-core machines.

**The JIT was the surprise.** Every node's CPU use tripled, whether it was a source or not, and about half
of it was the compiler. Presumably a node's first outgoing connection invalidates its compiled network code.
Nodes then connected to themselves, at intervals that double up to 64 s. That removed 40% of the
compilation; the repair code itself was still compiled on first use. This warm-up was [later deleted](warm-ups.md).

An earlier run, without the warm-up, killed a node in all four providers, with all traffic in one
user-space tunnel that added 3 ms. The 32 remaining nodes took 10 of the 16 cores, and 45% of the requests
took over 250 ms during the 25 s of repair. The old code was not run that way.

## On one-core machines

One run had 6 nodes of 10 GB per provider, 4 shards and 13,126 operations/s, without the warm-up. One
machine of each provider was destroyed. No request failed, and three copies were back after 253 s. But
**the p99 was 83–103 / 74–117 ms while copying**, against 42 / 49–54 before.

The busiest sources ran out of CPU: they were 2 to 10% idle, not about 48%, with up to 23% steal time.
With six nodes they were also targets, and wrote about 10 MB/s more than before; with 48 they would not.
Reads cannot avoid them, since a third of the lost extents have only the two nearest neighbors left.
A lower limit would help, but at 23 GB the model needs over 16 MiB/s to end within 10 minutes. A limit
that follows the node's idle time was not built.

## Smaller changes, not timed alone

- Adjacent shares are read from disk at once, also by the scrub and by compaction.
- A batch has 64 shares, not 128. At 32, messages of 200 µs would take 9% of a source's core.
- The scrub takes 16 steps a second, not 4.
- Copies and erasure coding share one rule: a copy that differs from a peer's is refilled once and then
  checked label by label. The larger of two copies now gets one repair that copies nothing.

## Repair beside a forging node

Nodes hold no keys. Repair took each share from the first peer that listed it, so a forged share with a
valid checksum could be copied. The cluster then reported full redundancy with one authentic copy.

| Option | Result |
| --- | --- |
| Never copy from a suspect node | Not built. A node is suspect only after a gateway has read a forgery, and only to that leader. A node that forges only towards peers never is. |
| The gateway authenticates what repair copies | Not built. It would read whole pages from four providers, and so retire them out of write order. |
| A tag with each share | Not built. A key that nodes hold lets them forge it, and a signature per share is too slow. |
| Read from one more source than needed, and skip shares on which the sources disagree | Spreads nothing, but restores nothing either: the directed test still failed for k = 1, 2 and 4. |
| The same, and the leader then makes the extent urgent for the sweep | Chosen. The sweep authenticates and rewrites the pages in write order, and finds the node at fault. |

With three copies, repair then sent twice the bytes inside the provider, until the second source
sent only digests, as above. One forged share can cause a
sweep of everything older than its extent, as a key rotation does.

The test has one node of each provider forge, wipes a second, waits, stops a third and reads every
record. Without the comparison it fails in two of its three configurations.

A share with no spare source is still copied unchecked, since refusing would leave it at one copy. The
random simulation therefore does not forge repair reads. The first version also insisted on an answer
from every source that had listed the share, which let one node with hanging reads block repair.
