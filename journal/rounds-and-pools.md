# Rounds, pools and the sweep

Figures are from the virtual-time set-up in [page-format.md](page-format.md), `hospital`, one change
at a time. They count pages; they are not timings.
[pages-per-operation.md](pages-per-operation.md) has the later changes and their figures.

| Change from the default | Pages written/op | Pages read/op | Stored/live bytes, one copy |
| --- | --- | --- | --- |
| none | 0.299 | 0.301 | 3.9 |
| space factor 2 | 0.376 | 0.377 | 2.6 |
| space factor 5 | 0.259 | 0.260 | 6.4 |
| sweep skips dead pages | 0.304 | 0.254 | 3.9 |
| no page groups | 0.284 | 0.281 | 3.9 |
| no read-once and no round floor | 0.178 | 0.344 | 4.0 |
| round delay 2 ms | 0.375 | 0.373 | 3.9 |
| round delay 8 ms | 0.293 | 0.294 | 3.9 |
| LRU cache instead of W-TinyLFU (hit rate 0.74 against 0.80) | 0.356 | 0.358 | 4.0 |
| later relocation: floor 2,000, taken from the cache's budget | 0.383 | 0.382 | 3.9 |
| earlier relocation: floor 100, given to the cache | 0.291 | 0.292 | 4.0 |

The directory backup adds 0.012 pages per operation. A byte of memory saves far more in the cache than
in the pool, so the pool stays at the floor that unlinkability needs.

## Decisions

**Round delay: 4 ms on average, not per round.** At 2 ms the floor of 8 pages costs 25% more writes
even at 11,000 operations/s per shard; 8 ms saves 2% and adds 3 ms to the fetch p99. A fixed delay
would add itself to a lone client's latency, and sending at once whenever nothing is in flight would
write 442 KB per operation at low load. A token bucket with a burst of two gives both.

**Skipping dead pages saves reads only** (16%), and reads are not the bottleneck. It would show a
provider which pages died unread, so it stays off.

**Relocation: a uniform delay, then best fit.** Best fit over the whole pool was rejected before
building it: it takes rare sizes at once, which ties a write to the read just before. So an entry
first waits a uniform number of arrivals, and best fit chooses only among those whose wait is over.
Pages are 98% full. The bounded delay also bounds what a new leader must read again: about twice the
floor, against about seven times for the tail of the model's geometric delay.

**The sweep follows page order, not oldest-share order.** The design suggests the order of each
page's oldest share. Page order needs no second index, and is the order that the leakage model
scores. It keeps an extent until the last page that uses its pads is swept, which with the pad pool
makes up most of the difference between the space factor of 3 and the measured 3.9.

**The fence comes before the cursor.** With a cursor of its own in the log, a slow round could commit
a page behind it, and that page would pin its extent for ever. Entering only fenced extents needs no
cursor in the directory at all.

**A store waits for all four providers.** With durable pads it could wait for its closing provider
alone, but a round would then need up to four log entries. It does so only when a provider is [late](late-providers.md).

**The barrier is a ticket counter.** Any log entry and any provider request sent after a request
arrived vouches for it. A fetch therefore waits for a read and a commit in parallel, never for an
fsync at a provider.

**Erasure cycles the whole store.** Sweeping only extents that hold dead data would show providers
whether anything was deleted, and would miss uncommitted pages. Every extent is swept at half the
deadline, which also scrubs it.

**Repair is driven by the leader.** Nodes that reconcile by themselves need tombstones to keep
deleted extents away, and a way to tell gateways about replaced replicas. The directory already has
both facts, so the leader lists nodes and tells them what to copy from their peers.

## A hazard that the design does not name

A provider that is rolled back loses pads too. Later stores would build on those pads, be
acknowledged and be unreadable. `Inventory` closes this: acknowledgements of a restarted node count
only after its listing is checked, and pads of extents with fewer than two complete copies are
dropped.
