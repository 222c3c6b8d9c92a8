# Three copies or erasure coding

This is the code of release 0.1.0. [Stripes](stripes.md) replaced it for new extents.

Bytes limit the system, and three copies triple them. With `data_pieces = k` a provider stores k + 2
Reed-Solomon pieces. Three copies are the case k = 1, with a quorum of k + 1, so reads, the search for
forged shares, repair and recovery each have one implementation, over `ShareCode`.

## Counts

`hospital`, by the method in `docs/replica-sets.md`. A page here is a data or backup page, at all four
providers.

| k | Disk KB per operation | Network KB per operation | Disk KB per page | The code's minimum |
| --- | --- | --- | --- | --- |
| 1 | 14.2 | 18.4 | 58.5 | 55.3 |
| 2 | 10.2 | 14.3 | 40.0 | 36.9 |
| 4 | 8.9 | 12.6 | 33.6 | 27.6 |

The guess for k = 4 was half the disk bytes per page; it is 57%. Each commit is padded to 4 KiB and each
piece has a 20-byte entry, and there are twice as many of both. Smaller rounds than these 20 pages lose
more. The runs with k = 2 and 4 also wrote 5% and 9% more pages per operation; one run each does not say
whether that is noise.

It stays off by default. It needs k + 2 machines per provider, k + 2 puts and fsyncs and k gets per
round, and coding on the shard thread.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Library | Backblaze does not publish JavaReedSolomon to Maven Central. Hadoop's coder comes with all of `hadoop-common`. | Apache Ozone's `hdds-erasurecode`, 69 KB. Its `RSUtil` and `GF256` need no other library. They are marked private to Ozone, so a test pins the stored bytes. They do one table look-up per byte and coefficient, without SIMD. |
| Unit | Parity across the shares of a round would keep reads at one node. | Each share by itself. Otherwise a hedge or a degraded read would fetch other pages' labels, which are to be read once. |
| Quorum | k loses a store with one disk; k + 2 waits for the slowest node. | k + 1 |
| Who decodes in repair | The gateway, or the receiving node | The node. Shares are no secret from their provider, and the bytes stay off the gateways. |
| Which row repair writes | The lost row. But a node can leave a replica set and return at another index, with old pieces under the same labels. Listings would look complete while two nodes held one row. | One of 250 further rows, chosen by node id. Rows then differ without any state, and reading a repaired piece always costs a decode. |
| Largest k | With one forging node in each provider, the search may try 11⁴ combinations at k = 4, and 22⁴ at k = 6. | 4 |

A failed round can leave fewer than k pieces of a share, so coded listings never converge to a union as
copies do. A node whose listing differs from a peer's is therefore refilled once, and the leader then
checks its labels against the committed slots.

## Checks

All 19 fault scenarios pass with k = 2 and with k = 4. At k = 4, `mixed` first failed twice with one seed,
because a gateway had exited. The first run's log showed why: it had met the injected full disk, was
paused, and halted as designed only 0.4 s after the fault had ended. The second run's log had no
fatal error, but that fault also blocks the log. The suite now restarts such a gateway.

The small leakage suite passes with k = 2 and with forwarding; it was not run with k = 4. One run each,
before the pools were enlarged:

| Test | k = 2 | Forwarding | Chance | Limit |
| --- | --- | --- | --- | --- |
| Label to record by a known store time, quiet | 0.054 | 0.059 | 0.125 | 0.10 |
| By a known fetch time, quiet | 0.124 | 0.116 | 0.125 | 0.20 |
| By two known times, Zipfian | 0.333 | 0.311 | 0.124 | 0.60 |
| Labels across providers, by log order | 0.00012 | 0.00012 | 0.00012 | 0.001 |
| Retired labels, with a trained classifier | 0.266 | 0.282 | 0.125 | 0.60 |

On a local cluster with 10,000 records and k = 2 or 4, two nodes of every provider were killed and wiped
at once, pair after pair until no original disk was left. Every record read back, and with k = 4 again after
all gateway disks were wiped and recovered.

A third of the simulation's seeds use k = 2 or 4. None of 1,500 seeds failed; with a quorum of k, 121 of
400 did.

Two leakage checks had to learn the format. The randomness test skips a piece's row byte, and a read
counts as hedged when it asks more than k nodes.
