# A quiet shard paused its pad writes and refused stores

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** Without any fault, `/readyz` failed after about 11 erasure cycles, for doubling times, and stores got `overloaded`.

**Cause.** Each cycle fences all extents, which empties the pad pool. The new pads counted as failed writes, and a quiet shard earned no budget.

**Fix.** `PadPool` counts the pads that fences remove, and `FlushWriter` counts their replacements as durable. It does the same for the slots
with a page in a replenishing flush. Only pads that replace lost ones spend the budget.

**Test.** `ErasureDeadlineTest.quietShardReplenishesItsPadsInEveryErasureCycle`.

**Cost.** None expected; not measured. The pool is still empty for the time of a few flushes in each cycle.

**Attempts that failed.** None.
