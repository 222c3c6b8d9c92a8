# N-conversion-without-commit-record: the providers did not show whether a conversion was committed

Found by reading, before any release had the conversion. Fixed.

| Trigger | Effect |
| --- | --- |
| Gateways start from bundles of the paged engine and empty disks, after the leaders have deleted the paged extents. | They served an empty store, and the converted gateways later deleted its writes. |
| An attempt is abandoned, the paged engine takes more writes, and `recover` runs with a bundle whose engine was edited. | It restored the attempt, even a half-copied one. The leader of a complete one deleted the newer paged extents. |

**Cause.** The commit was recorded only on the gateways' disks and in their bundles, which are what a recovery has lost.

**Fix.** After all gateways have committed the format, and before any can serve, they write a tombstone of each shard to all nodes. It is named like a
segment of the paged backup at position 2^45, so a paged leader demands a recovery, and a paged recovery reports damage. `recover` refuses a
new backup that no gateway has served while the providers hold paged extents and no tombstone.

**Limit.** Repair does not copy the tombstones. A cluster that has replaced every disk of three providers has lost them, and with them this protection.

**A defect of the fix.** At a PostgreSQL member the tombstone was a row that kept its partition from being truncated, so deleted shares stayed in its file, and `erased_before` never advanced.
The leader now deletes and stores it again eight times in each erasure deadline, at one member at a time, which moves it to the current partition.

**Tests.** `TombstonesTest`, `ConversionRefusalTest` and `InterruptedConversionTest`.
