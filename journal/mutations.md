# Keeping the mutations alive

## Problem

When the shard was split into packages, most of the 11 patches stopped applying, and no test noticed. Nobody had seen
`LEADERS_ARE_STABLE` or `LEADERSHIP_RETURNS` fail. Running every mutation in each build takes too long, so
`MutationPatchTest` checks only that each patch applies. A patch that applies but does not compile is reported as missed.

## Results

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
