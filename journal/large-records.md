# Large records on a saturated shard

## Problem

In a read-back of 3.75 million records, six fetches timed out after 10 s without a fault. They were not traced, but
virtual time reproduces the symptom. A round takes at most four fragments of a record, and the record then went to the
tail of its queue. A record of 1 MiB needs about 60 turns, so it waited 60 times as long as a small one. Each turn
counted as progress, so the shard never refused it.

## Options

| Option | Result |
| --- | --- |
| Started transfers go to the head | Not built. Four fragments are read with their groups, 32 pages, so they could take whole rounds from small fetches. |
| More fragments per round | Not built. The limit is what hides fragments. |
| **The four oldest large transfers re-enter at index 64** | Chosen. A shorter queue behaves as before, and the limit per round stays. |

One shard in virtual time (`FailoverFixture`): 30,000 small records, no cache, 200 MB/s outbound, a round trip of 4 ms,
and small operations of the same type in a closed loop. Large records have the fragments of 1 MiB. One run each.

| Large operations | Small clients | Median / slowest before, s | After, s | Small operations/s meanwhile, before and after |
| --- | --- | --- | --- | --- |
| 1 fetch | 0 | 0.9 | 0.9 | |
| 1 fetch | 1,800 | 12.2 | 2.6 | 3,704, 3,420 |
| 4 fetches | 1,000 | 9.4 / 9.8 | 2.6 / 2.7 | 3,580, 2,767 |
| 16 fetches | 1,000 | 9.4 / 11.4 | 4.6 / 7.4 | 3,151, 2,878 |
| 64 fetches | 0 | 7.6 / 8.2 | 7.6 / 8.2 | |
| 1 store | 1,800 | 7.8 | 2.6 | 5,767, 5,571 |
| 16 stores | 1,800 | 10.0 / 10.5 | 4.6 / 7.4 | 5,184, 4,625 |
| 64 stores | 0 | 4.8 / 4.8 | 4.8 / 4.8 | |
| 64 stores | 1,000 | 10.5 / 10.8 | 10.4 / 11.2 | 2,842, 2,768 |

Large records do not starve each other, but they share the link. Dozens at once beside a saturating load still exceed
10 s, and the bound of 128 MiB admits them.
