# A log extent that lacks a piece is not repaired

**Finder.** The seeded simulation of the oblivious engine, in its first run with `REDUNDANCY_RETURNS`. No record was lost.

**Cause.** `ListingCheck` compares a node's listing with the directory's arrays only. A log extent's layout is committed before its puts, so
it never names an incomplete column either. If a node misses the pads or a batch, no status reports it and no repair selects it. Under load the
extent is released within seconds. On an idle shard, its blocks stay at k + 1 pieces or two copies, which survive the loss of one node and not of two.

**Fix.** A listing also expects the pads and the batches of each log extent that had a batch a second earlier, the open one included. A node can hold batches that never
committed, so an equal count proves nothing: if the digest of its labels differs, the leader lists them.

**Test.** `LogRepairTest`, and `REDUNDANCY_RETURNS` in the seeded simulation.
