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
They use the thread's latest fetch instead, which has the same key distribution. The cost is that many
conflict on hot records: about 42% did in two runs on 10,000 records with a median latency of 150 to
300 ms on an overloaded machine. The report counts them.

**Working set.** A sliding range of record numbers would be simplest, but neighbours are loaded into
the same pages, so one miss would fetch other hot records. Ranks are hashed to records instead.

**Wrong guess.** Disk bytes were first read from `/proc/PID/io`. The kernel charges a whole folio for
each write into it, so they now come from the device's statistics.

**Known limit.** With 4 threads on that overloaded machine, reopening 10,000 connections delayed the
generator's own sends by 3 s (`send_lag_p99_ms`), because handshakes run on the same threads.
