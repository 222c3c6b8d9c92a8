# Unlinkability: what each mechanism gains and costs

[docs/security.md](../docs/security.md) has the current results. This entry has the control runs and
the experiments behind page groups.

## Each mechanism by itself

From one `vadelma verify leakage --small`: real nodes, default page size, 4,000 records (12,000 for
large-busy), one mechanism off in each run. Each cell is **on → off**. Written, read and stored count
shares at one provider, without the backup. Chance is for the run with everything on.

| Mechanism | Workload | Test | Success | Chance | Written/op | Read/op | Stored | p50 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cache | Zipfian | popular records | 0.108 → 0.484 | 0.163 | 0.39 → 0.47 | 0.38 → 0.46 | 9,292 → 8,862 | 37 → 40 |
| Read-once | Zipfian | two known times | 0.324 → 0.863 | 0.112 | 0.39 → 0.36 | 0.38 → 0.54 | 9,292 → 10,372 | 37 → 38 |
| Relocation floor | quiet | relocation | 0.000 → 0.100 | 0.0008 | 6.72 → 9.76 | 6.63 → 9.71 | 8,648 → 8,248 | 7.4 → 6.0 |
| Pad pool | quiet | log order | 0.0001 → 0.125 | 0.0001 | 6.72 → 6.74 | 6.63 → 6.65 | 8,648 → 6,312 | 7.4 → 5.1 |
| Round floor | quiet | known fetch time | 0.132 → 1.000 | 0.125 | 6.72 → 0.59 | 6.63 → 0.58 | 8,648 → 4,838 | 7.4 → 2.8 |
| Sorted requests | Zipfian | retired labels, trained | 0.265 → 1.000 | 0.120 | 0.39 → 0.38 | 0.38 → 0.36 | 9,292 → 9,078 | 37 → 46 |
| Page groups | quiet | retired labels | 0.100 → 0.250 | 0.125 | 6.72 → 6.59 | 6.63 → 6.56 | 8,648 → 8,496 | 7.4 → 7.6 |
| Page groups | large-busy | fragments, 8 rounds apart | 0.006 → 0.252 | 0.0004 | 1.47 → 0.84 | 1.46 → 0.80 | 35,911 → 34,499 | 206 → 25 |
| Write-order sweep | Zipfian | popular records | 0.108 → 0.418 | 0.163 | 0.39 → 0.43 | 0.38 → 0.41 | not comparable | 37 → 13 |
| Dead-page reads | fragmented | overwritten pages | 0.600 → 0.958 | 0.137 | 1.16 → 1.23 | 1.14 → 1.08 | 18,020 → 17,681 | 125 → 113 |
| Fragment spreading | busy, 200,000 records | fragments, 8 rounds apart | 0.018 → 0.160 | 0.00001 | 0.36 → 0.36 | 0.36 → 0.36 | 345,425 → 343,790 | 25 → 200 |

**The latency column supports no conclusion.** The machine's load average was between 100 and 300
on 32 cores, and repeats of the unchanged Zipfian run gave 37 to 65 ms. The same overload moves the operations per round,
and with them the Zipfian pages per operation, by about 10%.
[rounds-and-pools.md](rounds-and-pools.md) counts pages in virtual time, without that noise.

- The round floor is the one large cost, and only on a quiet shard: 11 times the writes.
- The pad pool costs space only: 37% here, where its minimum of 1,024 is large against the store.
- The cache and the relocation floor save pages, because both serve fetches from memory. The floor's
  saving is inflated here: its 1,000 entries are a quarter of this store.
- Read-once looks free at 20 operations per round, because the floor would write those pages anyway.
  At 100 per round on 12,000 records it costs 0.37 writes per operation against 0.16.
- The sweep's control asks providers to delete each page when it dies. Nodes free only whole extents,
  so that run shows the leak and not the space that such a design would save.
- The directory backup adds 0.02 to 0.06 shares per operation in these busy runs, and 0.34 in the quiet one.

## Choosing page groups, in the model

Two rows had a goal beyond the original design. These figures are from the Python model that the
suite was ported from, with one seed.

**Retired labels with two logs pooled, quiet** (20,000 records; goal 0.16):

| Mechanism | Retired labels | Writes/op | Store time | Fetch time | Two times |
| --- | --- | --- | --- | --- | --- |
| Random cover reads | 0.389 | 8.70 | 0.072 | 0.131 | 0.158 |
| The same, with a uniform delay in the relocation pool | 0.397 | 8.72 | 0.058 | 0.128 | 0.138 |
| A pad pool four times as large | 0.154 | 8.70 | 0.103 | 0.131 | 0.132 |
| **Quiet rounds read the aligned group of 8** | 0.101 | 8.72 | 0.053 | 0.118 | 0.144 |
| The same, with writes padded to a group boundary | 0.099 | 8.72 | 0.042 | 0.119 | 0.129 |
| Groups in all rounds | 0.099 | 8.70 | 0.047 | 0.119 | 0.119 |

The larger pad pool reaches the goal but breaks the limit of 0.10 on store time, and costs space.
Groups are free where cover is sent anyway. Groups in all rounds multiply a busy shard's writes.

**Two fragments, busy, 2% at 64 KiB** (200,000 records, 50,000 pads; goal 0.05). Four fragments a
round unless stated. The last column is the cost on the busy workload with ordinary sizes.

| Mechanism | Adjacent rounds | Up to 8 rounds apart | Two times | Writes/op | Ordinary sizes |
| --- | --- | --- | --- | --- | --- |
| Spreading only | 0.268 | 0.676 | 0.244 | 0.91 | 0.41 |
| One fragment a round | 0.018 | 0.484 | 0.224 | 0.91 | 0.41 |
| Fragments stay 30 times as long in the pool | 0.122 | 0.678 | 0.228 | 0.88 | |
| Stored fragments are relocated once at once | 0.142 | 0.290 | 0.226 | 0.92 | |
| Both | 0.064 | 0.082 | 0.228 | 0.91 | 0.41 |
| Both, 100 times as long | 0.048 | 0.036 | 0.229 | 0.88 | |
| Groups for all multi-page records (one fragment a round here, four in the last column) | 0.002 | | 0.155 | 2.31 | 0.64 |
| **Groups for records of 5 or more fragments** | 0.010 | 0.072 | 0.195 | 1.62 | 0.42 |

Records of up to 4 fragments need no group, because their fragments close at different providers.
That threshold is what makes groups cost 2% and not 56% on ordinary sizes. Long residence is cheaper
in writes, but keeps most large records in gateway memory and makes a new leader read them all again.

## Wrong guesses

- **One fragment a round seemed to meet the goal for free** (0.018). The model's test pairs only adjacent
  rounds, and fragments that close at one provider are four rounds apart. A test that looks 8 rounds
  ahead scored 0.484. That test is now in the suite, and it is the only one that catches the
  control of fragment spreading: the original test gave 0.014 there.
- **A long residence in the pool was expected to hide fragments.** The leak is in freshly stored
  fragments, which never pass through the pool.
- **0.10 for retired labels is below chance, which is no safer than chance.** Ranking by age pairs the closing
  shares of two providers, which are never of one page. A trained classifier that avoids this scores
  0.16, so the suite reports both.
- **Unsorted requests were expected to show the real read.** In a group they do not (0.13). They give
  away the pairing across providers, completely.
- **The read-once control passed its limit at first** (0.28). The log reader took a second read at
  another node for a hedge. A request now counts as a hedge only if all its labels were just read.
- **The dead-page control showed nothing at first.** The test waited for deletions, which lag the sweep by
  the age of the pads. Looking for unread labels behind the cursor finds the leak.
- **The first randomness test failed on its own fixture**, because it detected `java.util.Random`.

## Open

- The hottest-record test depends on round size: 0.160 at 24 operations per round, and 0.220, exactly
  its limit, when overload made rounds bursty. Every version in a round gets an entry, although all but
  the last are dead on arrival. Writing only the last should lower this row and save pages.
- Two known times (0.316 of 0.33) and retired labels (0.114 of 0.12) have little margin at 79 operations
  per round. Both fall as rounds grow: 0.248 and 0.054 at 138, in the control of fragment spreading.
- Store and miss rounds could be made alike by reading one sweep group and one other group in every
  quiet round. That doubles a quiet shard's reads to hide an aggregate rate, so it was not built.
- Backup pages could take pads from the pool, but recovery must find all four labels without the directory.

## False alarms of the hedge check

"A hedge repeats a whole get request" failed in 5 of 6 runs on an overloaded machine, with 2 to 6
partial requests of 85 to 216. The request logs showed two causes, both in the check:

- It exempted items with fewer than three puts, to allow the retry of a share that a node lacks. A
  delayed put also makes a node lack a share. It now exempts exactly the items that a node logged as
  missing, 4 to 39 in a run. That alone repaired one of the five runs.
- After an election, the new leader's refill was counted as a hedge of its predecessor's requests.
  Only a repetition by the same leader counts now.
