# Returned slots kept their arrays on an idle shard (fixed)

**Found by** seeds 108522 and 108528 of the oblivious simulation, on c8ef09fe.

**Symptom.** All records were readable, but some still depended on a replaced array. It kept an old key generation in one seed, and lacked a piece in the other, until the next request.

| Cause | Fix | Test in `ProviderLossTest` |
| --- | --- | --- |
| An idle shard allowed one refresh for returned slots, and each batch needs one. | It allows one per batch, and two more. The number is fixed at the first, so a provider cannot keep it writing. | `idleShardCorrectsEveryBatchAndReleasesTheOldKey` |
| A job makes only the corrections that fit the padding of its `Finish`, which assumed independent buckets. The blocks of a closing array that a job could not read all stay in one partition. So each refresh corrected 128 of 339. | The padding also counts the returned slots of that partition's own arrays, which providers know. | `oneRefreshCorrectsAllSlotsOfOneClosingArray` |

The second cause was a leak too. Only the live slots outlasted a refresh, and a new leader would have read exactly those again.

**What remains.** A `Finish` has at most 32,768 references, and a full shard's partition has 38,000 blocks. If all of them return in one batch, the rest need a second job, with the same leak.
