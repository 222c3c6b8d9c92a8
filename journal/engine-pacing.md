# Pacing jobs, and the steps that unblock requests

## The problem

The first run of the oblivious engine on a real cluster (3d7b06d4; 32 cores, six nodes per provider, 310,000 records, full pads) had two states at 20,000 `hospital` operations/s.
Each line is a new cluster, 15 s directly after a saturated window. Pairs are p50 / p99 in ms.

| Fetch | Store | Disk KB per operation |
| --- | --- | --- |
| 5.5 / 226 | 150 / 294 | 34.6 |
| 4.5 / 20 | 12 / 39 | 28.1 |
| 5.3 / 235 | 157 / 313 | 35.0 |

The model has 18 KB. Saturated, the same clusters served 32,700, 17,600 and 30,500/s, at 23.5, 35.5 and 23.3 KB. The device wrote about 700 MB/s in all of these but the good one,
and a store waited 23 to 62 ms for its put and as long for its commit. So the engine wrote more whenever the disk was slow, which kept it slow.

## Method

The production classes ran in virtual time on one shard of 100,000 records with a cache of 10 MiB. All puts and commits queued at one first-in, first-out disk of 230 MB/s, a third of the real one.
The load was 6,700 operations/s with `hospital`'s hit rate. That disk is a model, and each row is one deterministic run. *Steady* is a window of 5 s after the rounds' size had settled.
*After a stall* is the 4 s after one second at 100 MB/s.

| Change, added to those above | Steady: fetch p99; store p99 | KB per operation | After a stall: the same |
| --- | --- | --- | --- |
| Each provider's jobs at twice their mean rate; log pads at 64 MB/s or more | 114; 261 | 19.5 | 512; 665 |
| One rate for all jobs of a shard, and log pads spread over their extent's lifetime | 41; 79 | 19.5 | 125; 203 |
| Chunks of 8 ms, no empty steps beside running jobs, and 1 MiB reserved for the lag | 13; 20 | 20.7 | 100; 138 |

The last row's three changes were not timed separately. The reserve shortens the eviction period by a tenth, which costs the additional bytes.

## Causes

- **Separate rates add up.** The three pad providers share one clock, so their jobs are due together, and the three pad arrays of a log extent are written together. Each stream at twice its own mean
  exceeded the disk, although the mean used 60% of it. Jobs finish in order anyway, so they now take turns at one rate: 1.15 times the mean, or what the nearest deadline needs.
- **A chunk is a burst.** Puts of 512 KiB to six nodes are 3 MB, whatever the rate. A chunk now has the bytes of 8 ms.
- **Unblocking steps fed the fault.** The specification takes 256 write-only steps per round while requests wait for memory. Memory is full when jobs are late, and each further step is more work for those jobs.
  Such steps are now taken only while no job is unfinished, and for a full log only as many as there are dirty blocks.
- **The lag needs memory.** The period of 0.6 times the cache assumes a lag of T/8, and a small shard has T/2. With paced jobs its pinned blocks were at 93% of the cache, by calculation.
- **A cold second set the size of rounds for 30 s.** After loading, the hit rate is low for a moment, and the rise that follows gave 0.88 to 0.99 reading steps per operation instead of 0.6: 27 to 30 KB.
  The first period after a rise is now 4 s, and doubles up to 30. The rise is public, and needs over 1,300 missed blocks a second, beside which a chart of 82 blocks moves a mean of 4 s by 1.5%.

## A wrong guess

The first guess was that hedges on incomplete columns caused the additional traffic. The counts of steps explained it without them.

## The exact test

Two runs with equal requests and other secrets first differed after 153 rounds. A job's rate followed the slots that it had to read, and so the buckets that rounds had revealed. Providers know those, so nothing leaked.
The rate now counts whole inputs, so that the exact test can hold.

## On a real cluster

All changes together, 3d7b06d4 against 76f3ed67, alternating, on the machine of the first table. Each cell has three new clusters.

| | Before | After |
| --- | --- | --- |
| Store p99 at 20,000/s for 15 s, ms | Infinite, with 24,948 errors; 343, with 1.8 cores withheld; 281 | 90; 61; 83 |
| Fetch p99, ms | Infinite; 270; 164 | 47; 31; 43 |
| Disk KB per operation | 29.8 to 36.7 | 24.4 to 25.4 |
| Saturated, thousand operations/s | 21.6; 29.5; 49.0 | 21.5; 31.6; 25.9 |

The slow state is gone. The saturated rate follows the disk's state, and three runs show no difference.

## A quiet shard

A shard in use sent a round of at least 8 steps every 6 ms, whatever it needed. The target is 15 MB/s at 50 requests a second.
`engine-cost --records 5000 --rate 50` counted the puts with full pads and 4+2 stripes, one seed each.

| Design | Steps a second | MB/s written |
| --- | --- | --- |
| A round in every round delay | 1,333 | 29.0 |
| **Rounds up to three delays apart, by the mean of 30 s** | 444 | 10.8 |

Log batches, probes and heartbeats keep their ticks, so stores and hits are as fast as before. A miss waits up to 18 ms for its round instead of 6.
The cost is the time of a medium record: writes follow steps, so 15 MB/s allows about 600 blocks a second however they are grouped.
A burst used to leave its last 256 blocks to the smallest rounds, which would now take 0.6 s. Two fixed rounds of 128 steps follow it instead.
Continuing the burst until the queue is empty was rejected, because the number of its rounds would show how many blocks were left.

A new leader starts unspaced, which costs 30 s of the higher rate. Starting spaced would give a shard with 450 to 1,300 misses a second a backlog after each change of leader.
