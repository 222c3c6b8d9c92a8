# Keeping the mutations alive

## Problem

When the shard was split into packages, most of the 11 patches stopped applying, and no test noticed. Nobody had seen
`LEADERS_ARE_STABLE` or `LEADERSHIP_RETURNS` fail. Running every mutation in each build takes too long, so
`MutationPatchTest` checks only that each patch applies. A patch that applies but does not compile is reported as missed.

## Results before the write-ahead log

All 17 were caught, 16 of them in their first run. These are the new ones and the weakest:

| Mutation | Failing seeds |
| --- | --- |
| 12, the sweep does not converge | 2 of 40 |
| 13 and 14, a trusted listing | 6 of 40 at the leader, 16 of 200 in a recovery |
| 7, a delete before its backup | 2 of 400 |
| 8, an early page | 3 of 40 |

Mutation 17 took three runs. The first two, at a load average of about 300 on 32 cores, ended earlier with
`SERVICE_CONTINUES`: 84 of 552 and 66 of 701 calls failed. In the first, that was during the first cut, before the mutated
code matters; the second's history was not kept. The third, at a load that fell from 220 to 130, failed with
`LEADERSHIP_RETURNS`. A lack of CPU is the likely cause, but was not proven.

## With the write-ahead log

| Mutation | Failing seeds |
| --- | --- |
| 8, now a log batch at one copy | 40 of 40 |
| 19, log pads that are not durable | 7 of 40 |
| 20, an early release of a log extent | 15 of 40 by its own rule |
| 21, a store without contact | 40 of 40 |
| 22, a refill of live pages only | 35 of 40 |
| 23, a log page read on demand | 35 of 40 |
| 24 and 25, no cap and pads kept after a restart | `WriteAheadLogFaultTest` |
| 12, rewritten | 6 of 10 |
| 13, the weakest of the unchanged ones that ran | 3 of 40 |

Mutations 1 to 5, 9 to 11, 14, 15 and 18 were caught again. Mutations 6, 16 and 17 need real clusters and were not run again.

Mutation 12 took three attempts. Without the limit on an idle shard's writes, `SweepConvergenceTest` ran for five minutes
and was stopped. With a target size of zero as well, 40 seeds passed, probably because the sweep of a small store stops at
its open extent. It now makes every extent of an idle shard urgent.

## On the oblivious engine

Mutations 60 to 75 cover the invariants that had no control. All 16 were caught, each compiled over the unchanged classes; only 60 also ran through the script.

| Mutation | First caught |
| --- | --- |
| 60, 64, 67 | At seed 0 |
| 74; 63; 62 | At seed 1; 2; 4 |
| 68, no deletions | Two seeds broke `NO_LEFTOVER_EXTENTS` before one broke `DISK_USE_IS_BOUNDED`. |
| 65 and 66, early releases | At seed 0, by the next leader's own checks. I had expected `NO_DELETE_WHILE_REFERENCED` and `MAKES_PROGRESS`. |
| 61, 69 to 73, 75 | By their scripted tests |
