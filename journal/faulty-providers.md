# What retries tell a faulty provider

## Reads

### Problem

[Staggering](moderate-load.md) reads the four shares of a cover page in different rounds, and those of a real read in
one. Retries worked on whole pages, which broke invariant 7 in four ways:

1. A forged share was noticed only when the page failed to open, so later for cover.
2. A missing or unanswered share was reported only after the other three, so cover could miss a retry tick.
3. A retry went to all four providers. The healthy three saw which labels they had not been asked for together.
4. A damaged page was retried only if it was live, and a dead page is never a real read.

In `ReadRetryLeakageTest`, one provider answers one get wrongly every 190 ms at 20 operations per round. A cover read counts as
identified if its request times differ from those of every real read of its get.

| Fault | Labels hit | Identified by that provider | By each other provider | After |
| --- | --- | --- | --- | --- |
| Rejected at all replicas | 96 | 8 | 70–73 | 0 |
| Missing at all replicas | 93 | 9 | 57–58 | 0 |
| Corrupt at all replicas | 94 | 36 | 78–84 | 0 |
| Corrupt at one replica | 104 | 35 | 73–75 | 0 |

The guess had been that the faulty provider learns most. The others learned more, and from an honest fault too.
With the first three causes fixed, the fourth left 1 of 99 labels.

### Options

| Option | Verdict |
| --- | --- |
| No staggering | Retired labels had scored 0.22 without it and 0.12 with it, at 30 operations per round. |
| Delay every retry by the longest staggering delay | Not built. That is 2 s, so one forging node would make fetches time out. |
| Stop staggering after a fault | Not built. The first fault still leaks, and a provider could switch staggering off unnoticed. |
| A checksum of each share in the directory | Not built. Four of 4 bytes would nearly double the page table. |
| **A MAC in each share, and retries of single shares** | Chosen. |

What a provider is asked again now follows from its own replies alone. A forged copy is handled like a missing one,
so the search over combinations of four providers' copies is gone. The leader keeps the good shares of up to 2,048
failed pages; a provider that lost its disks would otherwise fill the heap.

The MAC takes the last 16 bytes of an item, so the item size, the storage engine and the erasure code are unchanged.
A stored pad seed grows from 32 to 48 bytes. Backup shares have no MAC, since their reads have no cover.

### Cost

| MAC of a 4,608-byte item, JDK 25, on a loaded machine | µs |
| --- | --- |
| **GMAC**, for which the JDK copies the input | 1.8–2.4 |
| The GCM tag, with the ciphertext discarded (3d6db19) | 0.9–1.3 |

GMAC costs about 8 µs for each page written or read. The faster one was replaced: it is no standard
construction, and verifying had to evade the JDK's check for a repeated nonce.

`simulation/run page-cost --records 30000 --shards 1 --rate 5000 --max-record-bytes 65536` gave 0.412 pages per
operation before and 0.393 after. That is no gain: the cache is unseeded, and its hit rates were 0.728 and 0.744.

`verify leakage --workload busy --virtual-load 10,30`, one run each:

| Operations per round | Two known times | Retired labels | Writes/op |
| --- | --- | --- | --- |
| 10 | 0.282 → 0.275 | 0.076 → 0.073 | 0.807 → 0.807 |
| 30 | 0.279 → 0.291 | 0.091 → 0.091 | 0.416 → 0.415 |

## Writes

Resent rounds and the backup's hedges met the exact checks of invariants 6 and 7: one item size, fresh labels, sorted
requests and no pad in two pages. But whether they were sent depended on secrets.

| Fault | Before | Fix |
| --- | --- | --- |
| A put stalls on a quiet shard | 2 rounds for a store that closed there; 1 for any other store or a miss | The round is always repeated. |
| A put is rejected on a quiet shard | A repeated round for a store and none for a miss, so the round's reads were known as cover or not | The same |
| One provider is silent, and the others acknowledge 420 ms late | A hedge for a delete and none for a cache hit | Entries applied up to 0.3 s into the silence are always hedged. |

Repetition ends 1.5 s after the last request of any type, when a store would have timed out. Without that bound an idle
shard would write for as long as a provider rejects puts.

The first tests ran their trials in turn on one cluster, and still failed after the fixes: an earlier trial had
left nodes marked as slow, or the pad pool short. Each trial now starts from the same seed.

## Left

- A rejection of puts for seconds drains the pad pool. Its refill then adds rounds (12, 11 and 11 for the two kinds of
  store and a miss), so the test's exact comparison covers only 0.3 s of rejections.
- Only a live page pins its extents, so a share that is withheld until the sweep passes shows whether its page is dead.
  Pinning dead pages would keep deleted records past the erasure deadline.
- The remaining leaks are in [paged-engine.md](paged-engine.md#faulty-providers).
