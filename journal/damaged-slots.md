# Continuing without bad slots

## Problem

The first leader of the oblivious engine repeated a read until every slot had authenticated. That hides whether a slot is real, but one
lost slot stalls the shard: its round never completes, jobs wait for the round, and misses are refused once the lag is used up.

Skipping a bad dummy slot would tell the provider that it was a dummy. Giving a block a step when its slot returns would tell it too:
in [the model](engine-options.md), the next round then read the old partition for 106 of 106 live slots, and for 36 of 194 others.

## Design

Every bad slot is committed with `SetDamage` and replaced by zeros. A block that was computed with zeros has a reference to the slot.
When the slot returns, its *correction* (the true share XOR the share of zeros) is XORed into the cached block, and into the closing
share when a job next carries it. `DamageTracker` has the rules.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a job continue? | It reports its bad slots to the leader and waits for the decision. | End the job, commit, and run it again with a list of tolerated slots. That keeps a job pure data, but a provider that forges other slots each time never lets it finish. Writing first and reporting afterwards repeats 55 MB of writes whenever the table is full. |
| What happens at the limits? | A read's slots are admitted together or not at all, by a check in the leader. | Propose all, and let the directory reject the rest. A round lists its real steps first, so the admitted slots, which the provider sees retried, would be the real ones. A lost array would also fill the table for a read that must wait anyway. |
| A new leader lacks the corrections of returned slots. | It marks them as missing and reads them again, which restarts their 14 periods. | Only read them again. A job that runs before that read repairs nothing, so the slot would be kept longer exactly if it is live. Making jobs wait for the read lets one silent node of an old array stop the shard. |
| How does a fetch know that a block is incomplete? | It does not. The block is cached like any other, and the record fails its authentication. | A flag on the path of every hit. Dropping such a block from the cache causes a miss exactly if the slot was live. |
| When is a cached block corrected? | At once, through an index from slots to blocks | At its next use: the directory may have dropped the slot by then. |
| Retries | One timer of 1 to 16 s, and one read per extent and provider | One read per provider: a silent extent would delay all others. |

With seeded pads a value of zeros is a seed, whose share is not zeros. The correction includes it; without that, a test with `pad_format = "seed"` fails.

Without damage, a round stores one more integer per slot and a job tests one empty map per carried slot. That cost was not measured.

## Tests

`DamageLeakageTest` runs two shards with equal secrets and requests. One withholds a live slot, and the other an unused slot of the same
array and node, from a round, a closing job or a pad job. The time, node, labels and size of every request and the time and size of every
log entry are equal until the array is deleted, except that a retry names the withheld slot. `DamagedSlotTest` checks the records.

| Injected defect | Detected by |
| --- | --- |
| A round commits only real slots | The exact test, at event 70 |
| A job continues at once if no bad slot is live | The exact test, at event 142 |
| `Finish` is not padded | The exact test: 635 bytes against 607 |
| An incomplete block leaves the cache when it is unpinned | The exact test, at event 34,531 |
| A step or an eviction loses its references (2 defects) | `referenceFollowsItsBlockThroughStepsAndLeaders` |
| A job omits the correction, does not report it, or carries its buffer's old bytes (3) | `badSlotOfAJobIsRepairedByALaterJob` |
| The correction omits the zero seed, ignores a cell's offset, or is not applied to a later read (3) | The tests of rounds and refills |
| A new leader trusts returned slots; a read continues although the table is full (2) | `newLeaderKeepsAReturnedSlotThatIsMissingAgain`, `readsWaitAtTheLimitsAndNoRecordIsLost` |

Two older tests held a job back by reporting its slots as missing. They now reject its gets. A third checked that a job waits for bad slots; it now fills the table first.

## A provider's total loss

The first table had an entry per slot, and at most 4,096 in 64 extents. A wiped or rolled-back provider [stopped the shard](bugs/N-provider-loss-stops-shard.md).
On a full shard that loss has up to 25 million slots, and gives each of 9.7 million blocks a reference. The sizes below are calculated.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| State | Three bitmaps per extent: missing, returned, abandoned | One flag per array: a job must still tell the slots that it has read from those that it has not. |
| The limit | 64 extents and 6 per closing partition | None: a provider that forges every new array would add references and kept log extents without end. |
| References | 16 bytes each, in immutable pages of 64 blocks: 155 MB | The tree of records took about 1.5 GB, and each checkpoint copied it on the shard thread. |
| A job's bad sources in `Finish` | A bitmap as long as the output, present if any input slot was bad | A list: 1.5 MB for one level 2 job |
| The padding of `Finish` | The bound that also sizes arrays, for two references per step of the window. A log cell counts as 64 slots. | The damaged slots plus 64 showed when one job evicted more small records of a bad cell. To derive the references in the directory fails: a job, a round and a refill can get different results for one slot. |
| New pads | A pad array with a missing slot gets an extra job at once, and no closing job is planned before that. If listings show it to be lost, one random slot counts as missing. | To go on binding loses acknowledged stores for a whole pad cycle, 30 minutes on a full shard. To draw another bucket lets a provider confine new blocks to the partitions that it spares, and then recognize their fetches. |
| Corrections in memory | At most 16,384, or N/64 | All: 10 GB. Only those of real slots: the pace of the retries would show how many are real. |
| Retries | A random range of 1,024 positions in each of 64 random extents, continued while slots return | A range of ranks: the low ones are live. A cursor: each new leader would start it again. |
| Abandoned slots | A block that lacks one keeps a single reference through all steps. | To carry it in `Finish` needs padding for ever. |
| Health | `status` counts the blocks that lack a slot, and no extent that is only kept | To count slots left a cluster unhealthy after all its records were overwritten. |

The cost: a provider that withholds everything for a minute used to stall the shard, which was whole at once afterwards. Now its arrays are replaced with zeros meanwhile, and the records return in
batches. On a full shard that is 64 batches or more, of 8 minutes each at 13,125 operations/s. The guarantee that lost records can be overwritten leaves no choice without an operator's switch.

## Later fixes

| Finding | Chosen | Rejected, and why |
| --- | --- | --- |
| `abandon-slots` was refused only while a full batch was in the table. It passed between two batches, and while a new leader marked the returned slots as missing. | It is refused until this leader has read every damaged extent since any slot last returned. Extents without such a read are retried first. A read that stays unanswered for 16 s counts as one without a return. | To wait for silent reads: a dead node cannot be drained before its kept arrays are abandoned. |
| A returned slot was dropped after 14 of the present periods, but cycles keep the period for which their arrays were sized. After the period shrank, only a live slot was kept longer. | The drop step is fixed at the return: the later of 14 periods and the last deadline of those cycles. | Only the 14 periods at the return: the period may have shrunk just before. |
| 8 of 1,811 seeds still had unreadable records 30 s after a provider restored its data. The second batch waited for 14 periods, at a quiet shard's 230 steps/s. | While a full batch blocks missing slots, a shard in use takes 256 write-only steps whenever no job is unfinished. With every episode withholding a provider, the read-back took at most 17.1 s in 43 cases. That run of 24 seeds ended early, since three at a time exhausted 5 GB of heap. A scripted quiet shard took 51 s without the steps. | Larger batches: 1 KB of memory per slot, and the seeds would no longer reach a second batch. A refresh per batch took 10 s, after the one that was running. Steps on an idle shard: a provider could cause them without end. |
| Extents whose slots had all returned counted towards the limit, which [stopped a shard for good](bugs/N-returned-extents-stop-shard.md). | They count only towards the 2,048 handles. | To drop unreferenced returned slots early shows which were live. |
| A shard with 20,000 blocks took four batches, and a refresh prevented their steps. | [Steps until a job is late, and larger batches on small shards](bugs/N-slow-batches-of-returned-slots.md). Twice the block count still leaves the seeds a second batch. | A repair of the closing provider per batch: its ten passes take longer than the steps on a small shard. |
| An idle shard kept arrays for a second batch, or for corrections that exceeded a `Finish`. | [A refresh per batch, and padding for a partition's own slots](bugs/N-uncorrected-returned-slots.md) | A refresh whenever the damage has fallen: a provider could return one slot at a time. |

A provider that restores its data less than one retry, which is up to 16 s, before the operator's command is not noticed.

## What remains

- If a pad provider lists what it no longer serves, a store whose block is evicted before a round meets the loss is lost with the older records.
- `Finish` exceeds its padding if its evicted blocks lack more than two slots on average, which takes repeated losses.
- A client that reacts to `page_unreadable` changes the volumes. The exact test's client does not.
