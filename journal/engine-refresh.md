# Erasure, key rotation, repair and full providers

## The problem

Scheduled jobs follow steps, so a shard without requests rewrites nothing. Erasure, the retirement of a key, repair and drains all need extents to be rewritten anyway.
They share one mechanism, the refresh. The tests named here run the production classes in virtual time, except one on real processes.

## When a deletion counts as erased

The gateways' tracker samples each shard's next extent number, and confirms a time once all lower numbers are released and no node lists them. Two things broke that rule.

| Problem | Rejected | Chosen |
| --- | --- | --- |
| An idle shard's extents never get higher numbers than the newest sample, so the time would stand still | A refresh in every period, as the old sweep has | The sample is the counter at the last command that a client caused. After one refresh it is below all extents, and the time advances without writes. |
| A retried job writes the shares that were live at its plan under higher numbers, and a failed attempt may stay as an orphan | Keeping only the plan's number for the new name: the orphan's number lies between the two, and would not be checked | All names from the plan to the retry count as planned at the plan. Nodes must list nothing below the oldest such number that is still referenced. |

A round with reading steps counts as a client's command, because its eviction uses pad seeds. A write-only round does not, or each refresh would cause the next.

## Repair

| Option | Cost |
| --- | --- |
| A whole refresh | About 8 N slots for each restarted node, so 24 times that for a rolling restart |
| **A refresh that skips partitions without a selected array** | The affected arrays of one provider, and two to nine passes over level 0 |
| A command that plans one job for one array | Not built. Retired arrays and log extents on an idle shard need the passes anyway. |

- A repair starts only if a new array would be better: the node is writable again, or a spare takes its column. Otherwise six nodes with one down would be rewritten without an end.
- A node that loses its pieces every 5 s gets four prompt repairs. A spare then replaces it, or the delay doubles from 4 s.
- An array with a damaged slot outlives every refresh. So a leader selects no extent twice, and starts no second refresh for one key generation or without a client's command.
- Closing the log fails the batches that are on their way, and their stores wait for a new extent's pads. That happens once per refresh or repair.

## The speed of a repair

[On a full shard](one-shard-gate.md#faults) a repair replaced one extent a second. It ran one job at a time, at the rate that the pacer had set for the scheduled jobs. The target is 10 minutes at half of the peak load.

`FullShardRepairTest` runs the real directory and scheduler of 9.7 million blocks in virtual time, and replaces all 84 GB. Jobs are a model: each writes at most 150 MB/s, reads twice as fast, and takes 50 ms more.
The slow machines have 80 MB/s per job and 150 for all jobs. Each row adds to those above it, and times are seconds.

| Design | Half of the peak load | Idle | Peak load | Half, on slow machines | Rounds that wait there |
| --- | --- | --- | --- | --- | --- |
| One job, at the scheduled jobs' rate | 7,294 | 4,018 | 3,525 | 7,306 | 0 |
| The rate also covers the repair's bytes in 300 s | 1,080 | 1,066 | 1,181 | 2,167 | 0 |
| Always eight jobs | 389 | 321 | 484 | 1,415 | **739** |
| **As many jobs as finish within a quarter of the lag** | 390 | 324 | 495 | 1,456 | 0 |

The model's first row is far above the 30 minutes that the cluster suggested. That figure extrapolated the first six minutes, with smaller pad arrays and more steps.

At first the added rate followed only the arrays that a repair replaces, so that a small repair would cost as little as before. That was wrong. At full size, repairs of one or two arrays had not ended after 20 minutes,
and the next repair waits for them. Their level 0 passes are hundreds of jobs, and each waited for all earlier jobs. The model shows it for a 400th of the arrays, with 60 MB/s per job:

| A small repair | Half of the peak load | Peak load |
| --- | --- | --- |
| The rate follows the replaced arrays | 5,311 | 2,600 |
| Small jobs may always have 35 MB unfinished | 720 | 416 |
| **The rate also covers nine passes, about 28 MB/s** | 127 | 246 |
| Both changes | 125 | 244 |

That also lowers the first table's last row to 353, 300, 495 and 1,451. With 60 MB/s per job, a whole repair took 559 s at half of the peak load before this change.

- A whole refresh of a shard in use counts a quarter of its bytes, since it starts on all shards together.
- A new leader does not know why an inherited refresh began, and treats it as urgent.
- A level 0 pass starts only after all earlier jobs of the refresh have finished. Otherwise it would not release their inputs, and an idle shard would keep them beyond the erasure deadline.

## The limit on growth

Arrays are sized for N only at their next job, so a provider's present use is too low during a load. The leader adds what its shard still lacks, times the number of shards, and refuses growth beyond 80%.

The first estimate used the model's 2.2 N slots for the closing provider. A test with 19 MB per node then reached **126%** of the capacity. That figure holds for a large shard with T = 0.03 N. The levels, the retired arrays
and the log follow T, which is up to N/10, and a small shard is mostly fixed margins. The estimate is now 1.2 N + 33 T for the closing provider, which is 2.2 N at that T, and (1.2 + `dummy_ratio`) N for a pad provider, plus the log and 40,000 slots.
These terms are calculated from the schedule, and the fixed ones are rough.

| 48 MiB per node, then overwrites and a refresh | Peak use |
| --- | --- |
| The closing provider, seeded pads | 69% |
| A pad provider, full pads | 71%, and 63% once the directory backup had been added; 53% while stored log pads were counted twice |

The test first required a peak of 70 to 100%. Its lower limit, which only bounds unused space, was lowered twice after these results, to 50%.
The upper limit is unchanged. So a small shard refuses growth earlier than it must, and no large shard has been measured.

## Not covered

- Listings are compared only for arrays. A node that has lost its disk and held only log extents does not count as lacking a piece.
- One refresh runs at a time, so a repair waits for a whole refresh that has begun.
- A returned damaged slot delays a drain of an idle shard until the next whole refresh.
