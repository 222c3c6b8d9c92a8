# Moving shards off slow gateways

## Problem

Release 0.4.0 moved a shard only for faults that it had a detector for, and each detector had its own rule for shared faults.
With 700 ms fsyncs on the leader, 81% of requests failed under a healthy status. With 20% packet loss to one provider, 6 to 11% failed.
At full size, one leader held 67 to 100% of the slowest 1% of requests.

## Design

Each gateway sums its delays for each 0.4 s, and publishes the last 25 sums in its status poll. [The manual](../docs/internals/failover.md#slow-gateways) has the probes and rules.
`consensus.comparison` decides, without threads or I/O. `GatewayMonitor` and `gateway.probes` measure.

| Choice | Reason | Rejected |
| --- | --- | --- |
| The highest value of each interval, then a rank among intervals | One pause is one bad interval, and a hung probe counts with its age. | A percentile of all samples: a stopped process takes no samples, so its pauses vanish. A minimum, as in 0.4.0: it cannot see packet loss. |
| A low rank of the leader against a high rank of the member | A shared fault starts, ends and strikes at different times on each gateway. | Comparing two medians, which needs a separate rule for each shared fault. |
| All gateways probe the same nodes | 11% of nodes are slow at any time, so different samples would differ by their nodes. | The nodes that replied last, as in 0.4.0 |
| The leader asks the target before a move | Two leaders count on the same idle cores. | Announcing it in the status poll: a target that cannot poll the leader would never answer, and that is one of the faults. |
| A former leader counts as no faster than it was while it led | A shard's own traffic makes every leader slower than an idle member. | Subtracting an estimate of that traffic |
| Idle cores from `/proc/stat`, for the process's affinity | The JDK's figure covers all cores of the machine. | |
| Write probes only while puts fail, to the nodes at which they fail, above the largest put's size | An idle shard writes nothing. Members start with the leader, so none must first prove itself for 4 s, as in 0.4.0. | |
| Substitutes are derived from reports, not stored | No new replicated state. If all members restart, the shard returns to its placement and moves again. | An entry in the membership |

The follower that a commit waits for needed nothing: a leader already pipelines to whichever follower answers first.

The first rule for urgent moves was 5 of 7 intervals against the member's second highest of 25. A shared fault that strikes 15% of intervals at random then caused
2 handovers in a simulated hour. Now each slow interval of the member costs the leader two more, and five such faults, from 5 to 80%, cause at most one.

The first write probe had a fixed timeout of 1 s. On a starved machine a gateway's first probes, with their handshakes, missed it, which moved a shard, and all members' probes added to the overload.
The timeout now grows with the round trip, a probe that succeeds is repeated only after 5 s, and a failure counts only where another member has succeeded.

## An hour of simulated noise

`HostNoiseTest` has 16 shards on 19 gateways. Slow episodes are log-normal with a median of 20 s and sigma 1.3, which puts half of their time into episodes over 110 s, as measured on
separate machines. The gap after one has a mean of 15 s with probability 0.6, and else of 900 s, so a gateway is slow about 11% of the time. A slow host multiplies delays by 4, as it did the measured p99.
These are assumptions: each led shard adds half to a gateway's delays, intervals vary with sigma 0.5, and a transfer adds 100 ms to 0.4 s of requests.

| Seed | p99 without, ms | p99 with | Moves of 16 shards, returns included |
| --- | --- | --- | --- |
| 1 | 95 | 64 | 157 |
| 2 | 87 | 63 | 123 |
| 3 | 96 | 67 | 164 |

A quiet cluster has 40 ms in this model. The rest is the 7 s that a decision takes, and shards that share a gateway.
If the delay follows the shard wherever it goes, the hold-downs limit it to 12 moves an hour.

## Real processes

Three gateways, twelve nodes and the load generator shared three cores of an overloaded machine, at 600 operations/s. The undisturbed p99 was 100 ms to 3 s,
so these times show the mechanism, not its speed.

| Fault of the leader | Handover after | Last error after | Named cause |
| --- | --- | --- | --- |
| 700 ms fsyncs | 2.8 s | 20 s; the cluster was still compiling, and saturated before the fault | a synced write |
| 20% loss to one provider | 7.5 s | 18 s, at the new leader | a round trip to provider 3 |
| Packets over 1,500 bytes to one provider are dropped | 4.2 s | 4 s | large puts to provider 3 |
| Stopped for 60 of each 100 ms | 8.5 s | none | waiting for a core |
| Cut from one provider | 3.5 s | 3 s | too few nodes of provider 3 |
| 20% loss for all gateways | none | none | none |

Noise in the members delays a decision, as it should. A gateway that has never led runs a leader's code uncompiled, which took seconds on these cores.

## Transfers without a cause

The logs of [the full-size run](time-table-full-size.md#findings) have 252 transfers. The comparison caused 55, and 131 returned a shard to its preferred leader. The other 66 logged no cause.
In the five worst minutes there were 33 of those and 30 returns, and none by the comparison.

The first suspect was the write probe, since many transfers were close to a failed one. But the leader's own probes move nothing on this engine. Both had one cause, a slow node:

1. A replica counts as warm while its refill would read at most 8,192 steps. A leader's mark stays before its oldest open round, so one late get made the leader itself cold within about a second.
2. A cold leader hands over to a warm member. That rule was meant for the winner of an election.
3. The successor's mark comes from the leader, so it was never further. But its report was older, and still said warm. It then read the same late round, and often handed back in the same way.

A leader that has been warm in its term now keeps the shard (`SuccessorTest`), and each transfer logs its cause.

| Rejected | Reason |
| --- | --- |
| A leader always reports itself as warm | After a transfer, that report would draw the shard back from a successor whose mark is equal. |
| Compare marks instead of flags | A report is up to 1 s old, so it needs a margin, which is the same rule. |

One transfer followed an urgent move to a member without the copy, which handed back after 1.4 s, when the old leader was no longer slower. That stays, since it saved a whole refill.

A later full-size run with the fix had 3 transfers in four minutes at 210,000/s, each with a cause. Its logs show two limits of the comparison, which remain:

- An urgent move does not wait for a warm target. One shard went to a cold member three times in 77 s. It came back twice, and the third refill took 54 s.
  Commit 569c7f77, which is only in the history, waits for up to 60 s unless the leader has a fault. No cluster has run it, and it could keep a shard at a leader whose requests time out.
- A gateway with half of its cores stolen kept its shard for minutes at a time. It was slower than a member only now and then, and took the shard back after each hold-down. An idle standby was no member of that shard, and a replica moves only if all members are slow.

## Not measured

The required times at 70% of the sustained rate, the delay of a planned transfer, and the gain on separate machines.
The scenario `slow-gateway-disk` ran once, on the same three cores with three shards. The shard moved, but the cluster served 5 calls a second and 10 of 51 failed. The other three scenarios have not run.
