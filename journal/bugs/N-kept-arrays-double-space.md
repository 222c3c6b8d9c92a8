# Returned slots doubled a provider's space for long (fixed)

**Found by** seed 115213 of the oblivious simulation, on 5588e2de: a node held 171 MB, for a limit of 168.

**Symptom.** A provider withheld a fifth of its slots for 5 s, so all its arrays were kept. They were still there 38 s after the slots had returned, although no block needed them any longer.
The node had 75 MB of current and retired arrays, 72 MB of kept ones, and 24 MB of logs, backups and pending deletions.

**Cause.** Returned slots are kept for 14 eviction periods, which pass slowly on a quiet shard. Repairs delayed the refresh that would have ended them.

| Option | Result |
| --- | --- |
| Excuse those arrays in the check | Reverted, since it was looser. |
| Release an array once no block needs it | That shows which slots were live. |
| Extra steps for any returned slot | One slot would cost 14 periods of writes at the jobs' full rate. |
| Extra steps, as for a full batch, while the kept arrays have over twice as many slots as the shard has blocks, and over 32,768 | The seed's largest node had 99 MB in the idle phase. But the leakage suite's provider, which faults slots all the time, caused 5.6 times the steps. |
| The same, only once no read has met a bad slot for 3 s (chosen) | 107 MB |

**Test.** `ProviderLossTest.quietShardSoonReleasesManyArraysAfterTheirSlotsReturn`

**What remains.** The peak itself is the same: a provider that withholds slots can hold its arrays twice until they have returned and those steps have ended. A seed whose idle phase starts in that time can still exceed the limit.
