# Independent readings of the oblivious engine

Four models that wrote none of it read b5fbe707: the data path, storage with backup and recovery, the converter with splits, and what providers see.
They ran nothing. The simulation and the leakage suite had found none of these.

## Fixed

| Finding | Test |
| --- | --- |
| [An outdated directory served a deleted record](bugs/N-segments-out-of-order.md). | `RecoveryTest` |
| [A partial recovery could replace a group of substitutes](bugs/N-recovery-beside-substitutes.md). | `SeedReviewerTest` |
| 2,000 small stores with 128 ETags each made one log entry exceed 2 MiB, which halts the gateway. The paged engine's limit had not been ported. | `RecordApiTest` |
| [Paged bundles served a converted cluster as empty, and an uncommitted attempt could be recovered](bugs/N-conversion-without-commit-record.md). | `ConversionRefusalTest`, `InterruptedConversionTest` |
| A gateway that died before its commit could start as paged beside converted ones, and `convert` then advised emptying the current disks. | `InterruptedConversionTest` |
| A local conversion wrote `VERSION` before it refused a split, so the earlier release could not finish that split. | `ConversionRefusalTest` |
| Removing the node with the highest id after an abandoned attempt blocked `convert` and `abort`. | `ConversionRefusalTest` |
| A provider that stalled rounds raised their size if a chart was waiting. A rise now needs a backlog that unstalled rounds would have too. | `RoundSizerTest` |
| A cold leader read log extents that only their damage keeps, so one silent node stopped all jobs. | `ProviderLossTest` |
| A repeated delete with an expiring key was answered without the backup's proof. | `BackupTest` |
| The guard of `abandon-slots` [passed between two batches](damaged-slots.md#later-fixes) of returning slots, and after a change of leader. | `ProviderLossTest` |
| A returned slot [was dropped too early](damaged-slots.md#later-fixes) after the period shrank, so its array's deletion showed whether it was live. | `JobCommandsTest` |
| While rounds stalled, [a delete was a backup batch of its own](oblivious-backup.md#what-failed). | `BackupTest` |

## Open, and without tests

| Area | Finding | Proposed fix |
| --- | --- | --- |
| Leakage | After `recover`, cover reads repeat the lost ones in order, which separates real slots from unused ones. | Take no reading step before the refresh has ended, or draw unused ranks from the seed. |
| | Bursts and uploads pad their parts, not their totals. | Pad the total to the ladder. |
| | Write-only steps follow the exact count of dirty blocks, which overwrites lower. | Use logged cells, as a split's child does. |
| | Stores that `disk_full` refuses have no log batch. | Log them as cover. |
| | Bulk fetches and stores share one credit. | Separate the credits. |

## Tests that are weaker on this engine

A fifth reader compared every changed test. No assertion for the paged engine is weaker. The acceptance tests' checks [are restored](acceptance-on-oblivious-engine.md#tests-of-the-paged-engines-mechanisms).
Until the default changes, CI runs neither the four scenarios of slow gateways, nor the oblivious forms of the acceptance tests, nor a split of a real cluster on this engine.
