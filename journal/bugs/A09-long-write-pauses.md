# Writes stayed paused for up to an hour after a provider had recovered

**Found by** a reading of [write-budgets.md](../write-budgets.md).

**Symptom.** After about ten minutes of failed batches or lost pads, the doubling pauses outlasted the fault.

**Cause.** Only time or a change of leader ended a pause.

**Fix.** A pause of over 8 s ends once the provider stores a probe of a flush's size (`BatchProbe`). Its twin, the pause of the pad pool's
replenishment, ends once no node has restarted or returned for 30 s. A provider can forge both, so a budget allows four early ends in
a row and then one in 50 s, so writes resume within a minute of any fault (N-write-pause). The first fix allowed one in 15 minutes, for fear that
retries would fill the other providers. But they do not accumulate: failed extents are released, and writes stop once a deletion has waited 10 s for the backup.
While one provider failed every batch for 40 minutes of virtual time, a healthy node held 5,700 to 10,200 shares, and 5,800 at the end.

**Test.** `StorageNodesTest` and `PadReplenishmentTest`.

**Cost.** By calculation, a lying provider causes up to 72 useless retries an hour for each shard, instead of one.

**Attempts that failed.** None.
