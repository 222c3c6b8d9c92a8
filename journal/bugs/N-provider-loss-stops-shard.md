# A provider that loses most of its data stops the oblivious engine's shards

**Found by** a reading of the engine against `docs/concepts/guarantees.md`, which promises that the affected records give 503 and can be overwritten.

**Symptom.** All nodes of one provider return with empty or old disks. Cached records are still served, and stores succeed until their blocks fill the cache or the retained log.
From then on every store and every miss gets 503 `overloaded`, until the provider's data returns. No answer is wrong. The gateway's log names the provider.

**Cause.** The damage table lists at most 4,096 slots in 64 extents. A read with further bad slots is repeated whole, so its round or job never ends, and no pinned block leaves the window.
Every record has a share in some array of that provider, and those arrays are replaced within seconds on a small shard, so even a short rollback can exceed the limit.

**Fix.** Damage is a bitmap per extent, and the limit on kept extents follows the shard's size. [The design](../damaged-slots.md#a-providers-total-loss) has the rest.

**Test.** `ProviderLossTest`, and the seeds of kind `PROVIDER_DATA_LOSS`.

**Attempts that failed.** The test's first version had 1,000 records, and passed: their overwrites fitted into the smallest cache.
