# The write-ahead log and the shuffle pool

## Problem

Release 0.1.0 sealed each store straight into the page from which it was later fetched. The closing share therefore carried
the time of the store ([confirmation-tests.md](confirmation-tests.md)), every request waited for the round's 12 puts, and three
copies made the disk the limit ([write-path-measurements.md](write-path-measurements.md)).

## Decisions

**A log page is an ordinary page that is retired at the end of its log entry.** Until then it is unread, so the directory's
rules for placements needed no change. Log and data extents share one sequence of numbers, so labels, nonces, listings and
repair needed none either. The price is that log extents use up slot numbers; the review found that this could overflow the
31-bit distance to a pad.

**One clock for the pool.** The model ends delays only when memory is full. That does not bound a new leader's refill: a
hot record that is overwritten all day adds log pages and no bytes. Here retired pages advance the clock, and memory pressure makes
it jump. One mechanism then bounds both.

**A refilled entry gets the rest of a delay,** drawn up to the longest delay minus its page's age. A fresh delay would
lengthen the window with each change of leader.

**The log's floor is 8 pages.** By arithmetic, a floor of 2 lets a provider name a quiet store's label 16% of the time (limit
10%), and one of 4 pairs the fragments in a batch 6% of the time at low load (limit 5%). Neither was run.

**Credit uses dynamic thresholds.** Three fixed parts would have left a bulk load a third of the headroom.

**Log batches are sealed on the shard thread,** where they take 5% of its samples. On the worker they would queue behind flushes.
Opening pages takes 3% there. Flushes, pads, parity and the MACs of read shares are on other threads.

## Page size

Virtual time, `hospital` on one shard with 100,000 records, 100 operations per round, 5% memory, at 81b9950 and
shortly before. KB are share bytes with 4+2 stripes, and stored bytes are per live byte.

| Record sizes | KB per operation at 3,072, 4,608 | Stored at 3,072, 4,608 |
| --- | --- | --- |
| The benchmark's | 10.9, 12.5 | 21.6, 21.5 |
| Real FHIR resources | 9.0, 10.7 | 21.7, 21.7 |
| Exactly 2 KiB | 10.9, 11.8 | 30.8, 21.3 |

The smaller page writes less for all three, because a miss rewrites fewer neighbors. Records of exactly 2 KiB fill only two thirds of it,
and take 45% more space. A store of such records should set `page_bytes = 4608`.

## Share bytes

The same method at 600742d. Deleting page groups ([log-leakage.md](log-leakage.md)) is most of the change from the table above, and took
`uniform` from 32.0 KB. The figures include the backup. A device writes 3 to 6% more ([write-streams.md](write-streams.md)).

| KB per operation | Three copies | 4+2 | 8+2 | Targets for 4+2 and 8+2 |
| --- | --- | --- | --- | --- |
| `hospital`, 100 operations per round | 18.6 | 10.3 | 8.9 | 10.5, 9 |
| `hospital`, 30 | 26.9 | 15.1 | 13.1 | 15.5, 13.5 |
| `uniform`, 100 | 55.0 | 28.8 | 24.4 | 30 |

## Timings

`hospital` with 300,000 or 310,000 records on an otherwise idle 32-vCPU machine, a different one for each comparison. Each has three alternating runs
with windows of 12 to 15 s, so **none is a benchmark result**. Saturation is with 1,024 clients, shortly before steady state.
KB and stored bytes are the device's and the files', gateways included.

| Comparison | Saturation, thousand/s | At 50,000/s: store p50 ms | CPU µs | KB | Stored |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 29, 53, 26 | overloaded | | | 59–60 |
| against the first log, 946f465 | 42, 30, 37 | overloaded | | | 39–42 |
| With write streams and SIV, 66c0da2 | 45, 47, 51 | 33, 20, 15 | 325–349 | 12.3–13.3 | 27–28 |
| against a88d7f0 | 54 (void), 64, 50 | 17, 14, 14 | 324–343 | 12.4–12.8 | 28 |
| a88d7f0 | 53, 47, 54 | 17, 17, 17 | 333–339 | 12.6–12.9 | 28 |
| against bdba9f0 | 64, 57, 52 | 14, 16, 14 | 326–332 | 12.0–12.2 | 27–28 |

- **The first log was no faster than 0.1.0.** Log and data shared files at the nodes, which took 39 times the live bytes.
- **a88d7f0** replaced the pool's two trees, which took 16% of the shard thread, with a hash map and a timing wheel. It also
  probes one node per provider instead of two, and deletes extents in batches. The shard threads fell from 2.4–2.6 to 2.2–2.3 cores, and
  the providers' network threads from 3.6–4.0 to 3.5–3.8. The guess that a tree lookup takes 0.3 µs ignored cache misses.
- **bdba9f0** sends a batch early when the waiting stores fill its floor, and no longer when the previous batch did. The
  wait for a batch fell from 3.6 to 2.7 ms. Packing again in decreasing size cut log pages by 7%. The comparison includes
  [six changes to HTTP](http-cost.md), which took a plain client's HTTP threads from 4.1–4.2 to 3.6–3.7 cores at 40,000/s.

No change was timed alone; the figures by thread and stage are what tells them apart.

`write_bytes` in `/proc/PID/io` gave 17 KB per operation for the providers while the device wrote 12. It counts whole large folios, so
it cannot separate the providers' bytes from the gateways'.

## Checks

| Check | Commit | Result |
| --- | --- | --- |
| Simulation seeds 1,000 to 10,999 | a82e109 | None failed. |
| Power loss of all 27 nodes on one machine, stopped under load | a82e109 | 20,000 records read back without a wrong answer; 25 had writes with unknown outcomes. One run, and no control without syncs. |
| The independent check of the promises, with 260,133 calls | fa9c7e1 | Passed. The longest request after a gateway's death took 1.3 s. It had no partitions, and wiped two nodes of each provider only between writes. |

## Not built

- **Sweeping pages in the order of their oldest share,** as the model does. An extent could then be released as soon as the
  sweep passes it, and not 8/3 pad pools later. The model stores 3.33 slots' bytes per live byte and this code 3.56, which is the
  whole miss of the space target in shares. It changes what a sweep request shows, so it needs the leakage suite.
- **Counting a body once when both cache and pool hold it,** as the model does. On a real cluster the flushes in flight also take memory from the cache.
  The hit rate is 0.78 there and 0.80 in virtual time, and flushes write 0.37 slots per operation instead of 0.34.
- **Striping the directory backup,** which would save about 0.25 KB per operation.

## The write-ahead log under congestion and faults

The first write-ahead log passed a few hundred seeds, but 17 scripted and unit tests failed. A review by a model that had
not written it found more; [bugs-found.md](bugs-found.md#in-the-first-write-ahead-log) lists the bugs. All numbers here are
in virtual time, and from one run unless a range is given.

### An overloaded link

`FailoverTest` offers 3,000 stores/s to a link of 40 MB/s. Each row includes those above it.

| Variant | Answered stores/s |
| --- | --- |
| As first written, on three copies of 4,608 bytes | 0 |
| A stall is timed from the providers' replies, and log pads share the write window | 463 |
| 3,072-byte pages, and a least window of 64 slots | 606 |
| 4+2 stripes | 19 to 1,804, by second |
| **The window shrinks at once when a batch outlasts its interval of 200 ms** | 732 to 2,314 by second, in four runs |
| An interval of 125 ms | 1,249 to 2,332. Not taken: disks slower than that would get the least window. |

The test passed with the fourth row at first, and failed after later changes. Its three seconds had hidden an oscillation.

Release 0.1.0 met the test's limit of 1,000 stores/s with three copies of 4,608 bytes. A store is now written twice, and the
limit is met with pages two thirds as large. The final code was not measured with 4,608.
Three nodes answer 1,444 stores/s or 2,079 fetches/s, and six
answer 1,566 or 2,293.

A wrong guess: the sweep was given the long hedge delay, to end a hedge storm. A fetch of a page that the sweep was reading
then waited 196 ms for a paused node. Hedges now wait until any node has replied to a request at least as recent.

### One provider's share of the log

The first rule was that a stalled extent loses its turn, but never two in a row. It does not cover a provider that delays
the pads of the other three, since its own extents need none there. `LogExtents` now counts by how many pages each provider
exceeds the others together, and skips one that leads by an extent. The cost is that such a provider delays stores.

### Pads that a restarted provider has lost

| Option | Result |
| --- | --- |
| Ignore an unverified node's reply, and probe its peers | Rejected on paper: the node's listing can arrive before its peers' replies. |
| Await a quorum of replies from each pad provider | Rejected on paper: five replies instead of one, for every batch. |
| **A restart drops the unused log pads at that provider** | Six small extents per restart. Limited to eight times per node, and then once a minute, against false restarts. |

If some nodes lose their disks and an intact one gives the reply, the loss is noticed only at their next reply.

### The refill

The longest fetch of a pooled record after a change of leader, without the election, at a round trip of 4 ms:

| Window in pages | 15 MB/s | 110 MB/s | 1 GB/s |
| --- | --- | --- | --- |
| 503 | 0.46 s | | |
| 2,180, with the least default delay | 2.3 s | | |
| 9,756 | | 1.6 s | |
| 15,128 | | 2.6 s | |
| 26,806 | | 3.7 s | 0.38 s; 1.9 s at a round trip of 40 ms |
| 34,265 | | 4.7 s | 0.48 s |

`FailoverTest` once had a maximum of 750 ms at 15 MB/s. **That is missed, and it asserts 3 s.** The link carries 915 pages
in that time, so `relocation_floor` would have to fall from 1,000 to about 250. The small busy leakage run at
`--virtual-load 30` then gave:

| Test | 1,000 | 250 |
| --- | --- | --- |
| Confirming a fetch from a known store | 0.003 | 0.005 |
| Two known times, the 500 best guesses | 0.16 | 0.28 |
| The same by posterior | 0.37 | 0.48 |
| Store or miss, by the round's requests | 0.36 | 1.00 |

The cause of the last row was not examined, and the full-size run was not made with that floor.

### Not bounded

- A page whose get is lost stays in the window until its retry succeeds or it is quarantined, and the window grows meanwhile.
- `cache_mib` does not count the shares of flushes in flight. A pool may always hold about 2,100 pages.
