# Using the providers' disks

## Problem

Nodes kept half of their stored bytes in reserve, so they refused stores at two thirds full. At space factor 2, 12
million records took 35 times their bytes, where the design says 32. Together that made 6.5 TB for 60 million records.

The reserve covered a growth that only a freshly loaded store has ahead of it. An extent stays until the sweep has
passed the last page that uses its pads, two pad pools later. A store in steady state already holds those extents.

## Decision

Nodes report used and spare bytes, and each shard computes what it will grow to (`SpaceBudget`). It lowers its space
factor to fit, and refuses stores when 1.75 does not fit. The reserve is a sixteenth.

A smaller reserve alone was rejected on paper: a fresh store at factor 3 with a pad pool of a tenth must rewrite up to
37% of itself before deletions keep pace, which is the deadlock in [storage-engine.md](storage-engine.md).

## Runs

66,000 records, 3 shards, `hospital` with 300 clients, a pad pool of a tenth, one run each on a loaded machine. Segments
were cut to 0.5 or 1 MiB, so that these small nodes had the reserve of large ones. Without a limit, the old code's
files took 413 to 434 MiB per node at factor 2. Every capacity below is therefore too small on purpose.

| Variant | Capacity MiB | `space_factor` | Result |
| --- | --- | --- | --- |
| Dead bytes count as spare | 400 | 2 and 3 | **Deadlock** at 100% full |
| They do not, and cleaning has no delay near the reserve | 390 | 2 and 3 | 95–96% full, factor 1.75–1.8, 55,000 and 70,000 refusals in 45 s |
| The same | 430 | 3 | 96% full, factor 2.05, 1,309 low-space warnings |
| **The budget uses the measured slots behind the sweep, and a margin of 4%, not 3%** | 430 | 3 | 95% full, factor 1.85–2.05, 50 warnings, 595 refusals |

The margin was 14 MiB there, less than a second of writes. On a 25 GB node it is about 0.9 GB.

**The deadlock.** Compaction was slower than the writes, so nodes rejected puts while they reported 30 MiB spare. The
rejections dropped pads, and new pads took the space that compaction then freed. A disk that is really full still needs
added space; the reserve only keeps the shards from filling it.

**A second deadlock.** A store was loaded into 400 MiB until it was refused, at 86% full, and then only read. It filled
the disks: the budget had allowed for the pages, but not for the dead bytes that reads add. While stores are refused,
the sweep may now go down to a factor of 1.25. The same run then read 62,000 records three times without a failure, and
peaked at 394 MiB. That margin is thin. With its real segments, a node of this size reserves about 72 MiB, not 25.

## Where the bytes go

In these runs live chunks took 31 times the record bytes, and files 36 to 40 times.

- Segments held 11% dead bytes even while compaction ran, because it leaves those that are over three quarters live.
  They are probably backup pages and commit padding, which die long before their neighbours. Without pressure it was
  about 20%, since shards delete their parts of a segment at different times. Neither was changed.
- Slots that hold only pads did not count towards the space factor, which added one pad pool during the first pass of
  the sweep. They count now. The gain, 8% of the peak, is calculated.

## An idle shard's surplus

An entry in the relocation pool pins its extent, and its deadline counts written pages, so it never ended on an idle
shard. Entries now leave once the pages behind the sweep exceed those allowed ahead of it. `IdleShardTest` ends with
1,473 pages without that rule, and with fewer than 640 with it.

## A third deadlock

The regression test for the thin margin failed at once. In the simulation, a store was loaded until it was refused and
then read three times, on nodes of 16, 32 and 64 MiB. Extents were released every 50 ms and deleted after the next
backup batch, and the fetches wrote more than the reserve in that time. The backup could then not be written, so
released extents stayed for good. A delayed backup could do the same to a large node.

| While a provider is low on space | Deadlocks in 7 runs | Peak use at 32 and 64 MiB |
| --- | --- | --- |
| As before | 4 | 100% |
| Rounds wait for pending deletions | 5 | 100% |
| **The same, and extents are released at once** | 0 | 89–93% |
| The same, and swept entries leave the relocation pool at once | 0 | 90–93% |

A node of 16 MiB still touched 100% in one run, and recovered. A disk that something else fills still needs added space.

## Low on space while idle

A fault run left its nodes at 80% full and just below their reserve for 120 s, until records were deleted. An idle shard
swept only a backlog of over 1,024 pages, and the budget asks for just 4% less than is stored. The simulation reached
the same state at 81% full. While space is low, an idle shard now sweeps any backlog. The watched node was still low
after 5 idle seconds in about half of the trials before, and in 9 of about 140 after. Those 9 were not traced; the rule
does not apply to one low node of three.

## Shares of failed rounds

Nodes whose disks hang still answer probes, so the shard kept sending rounds, and the other three providers kept their
shares. In 90 simulated seconds a healthy node grew from 2 to 34 MiB. A node that has answered no put for 3 s now counts
as unwritable until it answers a listing, and the same node stays under 3 MiB. A node that answers listings but drops
puts still causes the growth.

## Staggered reads

A change of the page format changed the random sequence of `DiskSpaceTest`, and a node reached 100%. The parent commit
did so on 1 of 16 seeds. A deferred share keeps its extents, and all later ones, from release for up to 2 s, so rounds
saw no pending deletion to wait for. Peak use, in segments of a 64-segment node:

| Variant | Seeds | Peak | Seeds at 64 |
| --- | --- | --- | --- |
| No change | 16 | 59–64 | 2 |
| A target utilization of 0.88 while space is low | 16 | 59–64 | 2 |
| Stores are refused 8% earlier | 32 | 58–64 | 7 |
| Ready entries wait for 64 pages, not 512 | 32 | 58–64 | 6 |
| A small node reserves a third, not a quarter | 32 | 55–64 | 1 |
| No staggering | 32 | 58–62 | 0 |
| No staggering while a provider is low on space | 32 | 58–62 | 0 |

The last variant let a provider switch staggering off, so [the sweep now reads the deferred shares that it passes](bugs/U03-induced-leaks.md).
