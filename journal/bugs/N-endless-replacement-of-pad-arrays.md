# A provider's false listings kept an idle shard writing (fixed)

**Found by** seed 114228 of the oblivious simulation, on 5588e2de. It broke invariant 11.

**Symptom.** All nodes of one provider lied in their listings. The idle shard wrote 4.4 GB in 27 minutes, and kept 1,989 arrays. No record was lost.

**Cause.** A pad array that listings show to be lost is marked and replaced at once, and the provider listed each replacement as lost too.
The marked slot returned, so the array counted only towards the limit of 2,048 kept extents.

**Fix.** An idle shard marks each provider's pad arrays twice. The next request marks the rest before its store is proposed. The seed then put 1.3 GB in all instead of 5.5.

Marking nothing on an idle shard was rejected: its refreshes still evict blocks, which would get their pads in the lost arrays.

**Test.** `ProviderLossTest.providerThatListsNothingCannotKeepAnIdleShardWriting`
