# Checking answers in the load generator

**Problem.** Every fetched byte must be checked, and checked for freshness, on 60 million records.
The hottest record gets thousands of overlapping stores a second.

**Options.**

| Option | Why not |
| --- | --- |
| A checksum in the body | Accepts a stale version. |
| At most one write in flight for each record | Exact, but the generator would limit a hot record to one store per round trip, and hide what the test is for. |
| A full history and a linearizability checker | Memory grows with the run. The fault suite does this at lower rates. |

**Choice.** Bodies are a function of seed, record, version and length. Each record has a floor: when
a write is acknowledged, every write that had ended before it was sent is superseded. A fetch must
see a version at or above the floor at its start. That takes 12 bytes for each record, and raises no
false alarm on 300 seeded interleavings of a linearizable register with refusals and late writes. It
does not catch two overlapping writes that are seen in both orders.

**Conditional stores** need an ETag, and keeping one for each record would nearly double the memory.
They use a recent fetch instead. The cost is that many conflict on hot records, and the report counts them.

At first they used the fetch that had finished last, on the assumption that it has the same key
distribution. It does not: large and uncached records finish last, so they were replaced more often. A
fetch is now selected when it is sent. On 40,000 records, after 40 s of `uniform`, one run each:

| Fetch | Mean record bytes | Conditional share of the stores |
| --- | --- | --- |
| The last to finish | 1,861 | 14% |
| Selected when sent | 2,077 | 20% |

With the first version of the new queue, 49% of the conditional stores conflicted under `hospital`,
against 29% before, since more of them now go to hot records. A conflict writes no page. The queue also
kept the old ETags of a stall, and now drains them; that was not measured apart.

**Across runs.** The 60-million-record read-back accepted any intact version, or none, because it could
not know what earlier runs had written. Two generators had also shared a partition by mistake. The
checker's state is now saved in a locked file, and a record in the cluster names that file's latest run.
A log of each write would also survive a crash of the generator, but would put a disk write before each
request. Deleted records used to be created again within milliseconds, which left a read-back no delete to
check; every 32nd record now stays deleted until a store draws it. Those indexes are odd, so a partial read-back
with an even stride checked none of them. It now takes one record at a hashed offset from each stride.

**Failed creations** are not repeated during a run. When they were, a shard that failed all stores drew
79% of them instead of 10% in `MixedTrafficTest`.

**Working set.** A sliding range of record numbers would be simplest, but neighbours are loaded into
the same pages, so one miss would fetch other hot records. Ranks are hashed to records instead.

**Wrong guess.** Disk bytes were first read from `/proc/PID/io`. The kernel charges a whole folio for
each write into it, so they now come from the device's statistics.

**Known limit.** With 4 threads on that overloaded machine, reopening 10,000 connections delayed the
generator's own sends by 3 s (`send_lag_p99_ms`), because handshakes run on the same threads.
