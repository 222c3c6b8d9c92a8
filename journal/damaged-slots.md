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

## What remains

- Nothing proposes `ABANDONED`. A slot that never returns keeps its extent, and so delays erasure and key retirement, even if it was a dummy slot.
- A read with more than 4,096 bad slots, such as that of a lost array of a large shard, still stalls the shard until its provider returns them.
- A log cell can hold parts of many small blocks. `Finish` is padded to the damaged slots plus 64 references, so the size of the backup shows when one job evicts more such blocks than that.
- A client that reacts to `page_unreadable` changes the volumes. The exact test's client does not.
