# Checks that were loosened after a failure

A model that wrote none of the code read each change. "Confirmed" means that the old check was wrong, and that the present one
excuses only the wrong case.

| Check | Verdict | Reason |
| --- | --- | --- |
| Read-once (fb7b30f2, 0e44de19) | Confirmed | A share whose nodes are unreachable fails without a get, so its retry is a first read. That retry adds no allowed get at any node. |
| `LOG_IS_BOUNDED`, lost flush (6022d9c8) | Confirmed | No leader can know of a lost put before its timeout. Only the pages retired meanwhile are excused, and the whole bound holds 3 s later. |
| `LOG_IS_BOUNDED`, refill (54e59d85) | Product fixed, check narrowed | It hid that [the log grew during a refill](bugs/A16-unbounded-disk-use.md). Only earlier leaders' extents are excused, whose release would show the refill's dead pages. |
| `LOG_IS_BOUNDED`, shrunk window | Replaced | In seed 68, a fault had lengthened the window, which the check excuses. It ran in the 50 ms between the window's end and the release of its extents. It now runs 150 ms later if that window explains the whole excess, as a second reader proposed. |
| `ShufflePoolTest` | Replaced | Two tests assumed independent delays of simultaneous entries. They now span several draws, with the same limits. |
| `VaultClientTest`, unanswered probe | Confirmed | It failed once in CI with a reset, and in none of 300 repetitions. A reset ends a connection too; an unread session ticket is its likely cause. |
| `RoundChecks`, documents | Narrowed | An almost idle shard passed as a document, whose equal puts from several gateways are excused. Any put of a backup, log pads or log pages now shows an owner to be a shard. Only a log without any of those can still hide one. |
| Pad checker (c2cd4cf7) | Confirmed | A piece counts only if a scan found it on that disk before the bits flipped, as an acknowledged piece always did. Mutation 27 fails 1 of 20 seeds. |
| `WorkMeter` (96a6fccb) | Restored | `EARLY_OPERATION` is the old measurement with the old limits, and passes. It would fail with `vadelma.workRecords` at 10 million, where [the two shards are in different phases](bounded-work-check.md#the-cause). |
| `ClusterGrowthTest` (9bccc550) | Confirmed | Only a node's repeated put of a document's label is dropped. It concerns no record, and `DocumentCipherTest` shows that the bytes are equal. |
| Mutation 4 (90883785) | Confirmed | No check changed. The added rule ends 19 of 20 seeds first; without it, 2 of 20 fail by an original rule. |
| The split's timeout (6caf98e9) | Confirmed | The 4 s were the load's setting and no promise. One attempt must succeed within the command line's 10 s. Why the call once took over 4 s is unknown. |
| Null samples (b048b3ad) | Confirmed for records; narrowed for charts | The provider knows the time, so the null sample must share it. A neighbour that overlaps any round of the query has some of its reads, and is now excluded. The first case of overlapping charts in `KnownTimeTestsTest` passes without that exclusion. A second, with a long flush delay, scores 0.04 without it and 0.30 with it; it must exceed the suite's limits. |
| Control of relocations (870b4e6b) | Restored | The control without the relocation floor and the pad pool is back, beside the other. It scores 0.024 to 0.052 on eight seeds, so the product's row has the stricter limit of 0.018, chosen after those results. |
| `FailoverTest.refillDoesNotDelayFetches` | Replaced | It failed if one of its fetches hit a record that was retired after the successor's last update: 1 of 10 other request sequences did, without log padding too. Only those fetches may take 3 s. Such records must be under 3%, and none may have been in the pool 0.1 s earlier. |
| Control of the write-order sweep | Unchanged | It scored 0.188, 0.318 and 0.376 on starved cores, and must exceed 0.35. The cause is not traced. A second reader did not confirm a replacement in virtual time, so it runs on a real cluster. |
| Popular records (43b96791), read only | Stricter | Three standard errors of all batches are a lower rate than those of a sample. |
| `BackupTest`, lost copy | Replaced | It [sampled during retries and spent the idle write budget](bugs/N-unseeded-fixture.md). The expected counts are the same. |
| `BatchGetTest` | Replaced | The old bound forbade the lookups that W5 needs for a 404. Body reads must be exactly 8, not at most 72, and lookups at most one for each id. |
| `AdministrationTest` | Replaced | It expected service from two restarted gateways of three, which was H3. It checks both ways back: the third gateway and the override. |
| `KeyringReplicationTest` | Confirmed | Only two waits changed, for the same reason. A direct update shows that the vote, and not the admission, refuses. |
| `RecordHistoryTest` | Replaced | The old model trusted audit times, which was L8. A plan is required for each ordered history, and for unordered writes of the intruder alone after the backup. |
| `RedundancyChecker`, `LastingFault` | Replaced | `ExpectedLayout` repeats the documented rules, without `PeerGroup` and `Redundancy`. |
| `ErasureTrackerTest` | Replaced | `onOutage` restarted a timer that H7 removed. An unreachable node must hold the time back. |
| `CredentialSizeTest` | Restored | No other test revokes through the API at the largest size. It exposed [a timeout that ignored the size](bugs/H04-credential-size.md). |
| Repeated writes (00ea9c8f) | Stricter | The version and the creation flag must still be equal, and the mark of a repetition is required too. |
| `RequestIdentityTest`, a key for another record | Confirmed; the promise is narrower | The expected failure demanded a 422 that no release gave and that the HTTP reference excludes. `IdempotencyScopeTest` checks each conflict within a scope, and counts the writes. See [the reasons](bugs/N-key-scope.md). |
| `BulkCommandsTest` | Stricter | Two calls must now exit with 1: an `ifNoneExist` that met a different record, and a list with a padded id. Their records are checked as before, and a repeated create must keep its ETag. |
| `StreamExportTest` | Confirmed | Exact lines exclude markers, so a plain stream that is cut between lines is no longer detected. The truncation tests run on the format of 0.4.0, and the expected failure became an equality of the whole output. |
| `FhirClientTest`, `BodyInterpretationTest` | Confirmed | `Location` is absolute and names the gateway. The paths must still be equal. |
| `StorageServiceTest`, `WriteStreamsTest`, `LayeringTest`, `PackageTest` | Confirmed | They follow the largest share of 512 KiB, the number of streams and two new modules. The oversized share is now exactly one byte over the limit. |
| Fault scenarios in the test queue | JIT restored; cores confirmed | Limits and seeds are unchanged. Three clusters shared 32 cores, and each now has eight. With raised JIT thresholds, at a load average over 300, a scenario had 1,800 to 20,000 calls; [an earlier run](fault-testing.md) had 7,400 on average. They use the default thresholds again. |
| Leakage runs in the test queue | Confirmed for the full size; restored for the small suite | A full-size run has four cores instead of five, and its three controls scored 1.000, 0.702 and 0.059 for limits of 0.40, 0.35 and 0.012. A small run had two instead of eight, missed a limit, and has eight again. |
| `ReferenceComparisonTest.blocksSurviveGrowthAndShrinking` | Confirmed | The design shrinks dummy slots within two cycles, which the first version did not await. The limit of 50% is the same. It bounds only current arrays; the reference checks that each stored array is still listed, but not when a retired one is released. |
| `ArrayWriteTest`, even pacing (76f3ed67) | Confirmed | The rate follows the smaller chunk, and the times of the puts are still exact. |
| `JobSchedulingTest`, end of pacing (76f3ed67) | Restored | An exact step had become any step in the second half of the lag. The pacer's rule gives the last round before the deadline, which the test now requires. |

A reader also compared these changes of the oblivious engine's tests:

| Check | Verdict | Reason |
| --- | --- | --- |
| The control `REPEATS_EARLIER_ANSWERS` (8fce943b) | Confirmed | It now forgets an answer at a delete, since its seed had come to break only `DELETED_STAYS_DELETED`. The rule and the seed are the same. |
| The leakage control of faulted slots | Easier to pass; restored | Its run became 2.4 times as long, after one at 3.8 standard errors. The run without the defect has now grown by the same factor, so it again has 2.4 times the samples of its control. The control scored 8.5, for the same limit of 4. |
| The check of round sizes (881232d8) | Looser, as the product is | Twice as many sizes pass from 16 on, so providers see a finer mean. |
| `TakeoverTest`, the end of the catch-up (5ad42de0) | Weaker; restored | It checked the order of jobs instead of a limit of 600 ms, since a second job, which the pacer starts later, ended at 635 ms. Another test has the 600 ms for a single job. |
| `ReferenceComparisonTest.blocksSurviveGrowthAndShrinking` (881232d8) | Slightly looser; restored | Its workload grew by half, and its least count of misses now has too. |

## Results that varied

| Observation | Cause |
| --- | --- |
| `noStoreWaitsForALateProviderWithoutSpareNodes` fails with about 1 of 150 other random sequences | With two of its three nodes paused, the provider has no write quorum, so no log extent becomes ready. The load takes 120 to 128 slots, and at times only 128 are ready: 2 of 300 trials waited for the nodes. Nothing promises stores without a quorum. The test is unchanged, and its seed fixes its result. |
| 5 of 300 seeds differed between two runs | Most likely the order of `Set.copyOf`, in which a recovery tried the key generations; c8206996 fixed that and `ReplayTest` checks it. Those five seeds were not recorded. On 2ca8af89, 152 of 152 seeds were equal in two JVMs with different identity hashes. |
| The eighth failure of 71,600 seeds on ab193ab6 | Unknown. No commit or file names the seed, its rule or the exact ranges, and a replay would take tens of core-hours. |
