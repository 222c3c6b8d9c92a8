# Splits on the oblivious engine

The protocol of [the paged engine](shard-growth.md) stays: sessions, the comparison of directories, the freeze, the backups that precede each step, and placeholders.
`engine.split` has its own copy, behind the interface `HandoverOperations`. This entry covers what had to change. Most of it follows from one requirement:
the child's volumes must not depend on which of the parent's records move.

## The test came first

The paged engine's test guesses from the child's traffic whether a write moved, 120 times, and allows an advantage of 0.29. On this engine all that providers see follows from
the times and sizes of commands, so `SplitVolumeTest` runs the same writes once on moving ids and once on others, and requires equal commands. It found two leaks in a design that I had thought symmetric:

| First difference | Cause | Fix |
| --- | --- | --- |
| An `AppendLog` of 162 bytes against 153 | Log entries held each version as the difference from the previous one. Real versions are close together and cover's were random, so the backup's size showed cover. | Versions take 8 bytes, which adds about 7 to each store's entry. Giving cover the real version would have let two uploads share a name. |
| A round of 24 steps against 8 | See [write-only steps](#write-only-steps). | |

## Cover

The paged engine has a second queue for cover, which [yields to a backlog](bugs/N-cover-during-backlog.md) and is not retried. A provider can cause both a backlog and failures.
Here all writes share one queue with its limits and retries, and the class decides only whether the request holds the record or zeros. All idempotency results are sent, since the scan sends all anyway.

The cost is that a handover ends only if the child keeps up with all writes of its parent. It does less for each than the parent, 1,024 copies may be in progress, and the scan pauses above 512.
With 2,600 writes a second, that allows a round trip of 390 ms (calculated).

### Write-only steps

A real store leaves dirty blocks and cover leaves none. Dirty blocks cause write-only steps, and jobs are due by the count of steps. So equal log batches are not enough.

| Option | Result |
| --- | --- |
| Store cover under other tags, and delete it before the activation | Not built. It needs space for all of the parent's writes, and a fault could leave such records behind. |
| An inactive child takes steps for every logged cell | Failed the test with a backlog of 8-byte records: 14 of them fit in a cell, and each is a block. |
| It takes steps for each batch's cells or blocks, whichever are more (`CoverBacklog`) | Chosen. Padding adds up to a quarter to the child's steps. |

The cache's fraction, which sets the eviction period, followed the live bytes too. It now follows the reservation while that is larger.

## The scan

"Lowest priority" and "steady" conflict. A scan that takes the steps which clients leave would copy in the pattern of their misses, and the child's log would show what constant rounds hide in the parent.
So the scan reads a second ahead, sends from that buffer at a fixed rate, and refills it completely after running empty.

The rate is 1,000 to 4,000 blocks a second. The lower limit fits in the smallest rounds. The upper is half of a full shard's steps at 13,125 operations a second, and gives a calculated
33 minutes for 81% of 9.7 million blocks. Neither was tuned.

The child's log still shows the rough sizes of large records. Spreading each over many batches would hide that only among other large records, and any request after the cutover shows the record's shard.

## The reservation

| Option | Result |
| --- | --- |
| The child starts empty and grows | 96 KB of writes per record instead of 71, by the engine's model, and each rise of N shows real stores. |
| The shard map carries the count | It changes a released format, and a count from the plan is old when the fifth child starts. |
| The child waits for its parent's first request | Chosen. Until then it has no arrays and no backup, which `recover` already allowed for a child. |

The parent sends its blocks divided by the remaining parts, plus 6%. A reservation used to be permanent, so a child that split in turn would never have freed its space. It now ends with the activation.

`GrowthLimit` assumes that all shards have as much growth ahead as its own. During a split from 3 to 16 that counted a parent's growth five times too often, so it now divides by the parent's parts.
An inactive child ignores that limit, as after [A07](bugs/A07-stalled-splits.md). A job without space stops a shard, so [an unknown capacity](bugs/N-split-unknown-space.md) refuses the split.

## Unreadable records

The paged engine waits 3 s before it sends a placeholder. Here that delay would tell a provider that a slot which it withheld was real. The placeholder leaves at once, after cover of the record's size.

The paged engine also repeats a whole pass every 2 s while it retains a record. Here a fetch keeps rounds going for 10 s, and each listing writes to the child's backup, so an idle cluster would write forever.
The parent now fetches a retained record only after some slot has returned, and the child answers without a log entry if the parent may delete nothing (`SplitDamageTest.retainedRecordsCauseNoWritesWithoutClients`).
A provider that keeps withholding and returning slots can still cause one such fetch per return. No test covers that.

## Absence versions

They are in one leader's memory, and a split ends them like a change of leader. A store that names one fails its condition, as [the API](../docs/reference/http-api.md) says.

## What was checked

Seven guards were removed together, and the test of each failed: the three waits for a backup (results, freeze, activation), `CoverBacklog`, the answer without a log entry,
the parent's withheld erasure evidence, and the child's exemption from the growth limit. The simulation's checkers detect five broken children and a parent that keeps records.
The simulation does not check the contact with providers before a write in a split, because the split's own writes have no client.

All real processes ran on three cores of a host that was 2.3 times slower than usual, so the times show only that the steps work.

| Run | Result |
| --- | --- |
| 1 shard to 3, with 5,000 records of about 2 KB, seeded pads, 15 nodes and 50 operations a second | About 65 s; the second handover took 22 s, of which the scan's rate accounts for a calculated 5 s. No request failed, and all records were read back. The cores were saturated: fetches had a median of 200 ms. |
| `ShardSplitTest` | Both tests passed, in 1,069 s. |
| `ClusterGrowthTest` | Failed before its split: the request that adds two gateways timed out after 10 s. It was not repeated. |
| The fault scenario shard-split | Not run. |
| `SplitSimulationTest` | 13 seeds passed: 1 without faults, 6 with faults and 6 with a recovery. No longer run was made. |
