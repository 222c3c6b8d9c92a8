# Returned slots doubled a provider's space for long (shortened; the peak is open)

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

**What remains.** The peak itself is the same: a provider that withholds slots can hold its arrays twice until they have returned and those steps have ended.

Seed 106029 shows that on bae75de5, and fails `DISK_USE_IS_BOUNDED` with 172 MB. A node of the provider that withheld slots has 65 MB of current arrays, 78 MB of kept ones, and 29 MB of logs and backups.
Another provider then crashes for good, so no step releases them. No record is lost, the use does not grow, and the other providers keep nothing extra.
A limit on the kept bytes would stop the shard after a provider's total loss, [as the first table did](N-provider-loss-stops-shard.md).
`ObliviousSimulationTest` runs that seed as an expected failure.

**Two attempts on the peak** are only in the history, since the seed fails with both. Each row is one run, and each change alters the rest of the run. Sizes are MB at that provider's node.

| Change | Kept arrays | Current and retired arrays | Log extents | At the failed check |
| --- | --- | --- | --- | --- |
| None | 78 | 65 | | 172 |
| While over a quarter of a pad provider's arrays are kept, its cycles last 0.5 N steps instead of 2.5 N (c5f46642) | 76 | 35 to 47 | Up to 11, of 4 each | 178 |
| The same, and no more than two spare log extents then (049c3c0e) | 76 | 38 to 49 | Up to 11, and 6 at the end | 170 |

The first halves the replacement arrays, from 67 to 34. But the log and the pending deletions vary between 10 and 55, and decide the check. I took most of that log for spare extents, which was wrong: it is retained.
Smaller cycles might pass this seed, but only by chance. For 20,000 blocks, the kept arrays take about 84, the smallest replacements 41, and the log with pending deletions up to 55, which exceeds 168.

So the limit and the design disagree, and one must change. The limit dates from a `dummy_ratio` of 1.5, at which pad arrays were 29% smaller, and from a damage table of at most 64 arrays.

| Option | Cost |
| --- | --- |
| A limit that follows from N, with the kept arrays added at the provider that withheld them | It matches invariant 11, which bounds the *other* providers. A second reader found an excuse of this kind correct, but not as strict. |
| Reserve the space in `GrowthLimit` | It halves the usable capacity, and does not lower the peak. |
| Copy the returned slots into a small extent, and delete their arrays | A new kind of extent. It helps only once the slots have returned, as in both seeds. Not built. |
