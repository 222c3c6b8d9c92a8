# A store can get its pads in slots that are already lost (open)

**Found by** reading.

**Symptom.** A provider loses slots beyond its redundancy, but still lists their items. Records that are stored afterwards are acknowledged, and later give `page_unreadable`.

**Cause.** An eviction binds dummy slots as pads without reading them. An array is replaced only once a listing, a round or a job shows its loss.

| Option | Why not |
| --- | --- |
| Read each pad before it is bound | That shows which slots are bound, and a provider can lose them just afterwards. |
| Rebuild a lost pad from the array's seed | A block would be served without one provider's share, and the seed is erased when the array's job is planned. |

**Test.** `ProviderLossTest.recordsThatAreStoredAfterAnUnnoticedLossAreSafe` is expected to fail. The two tests before it cover a loss that listings or rounds show.
