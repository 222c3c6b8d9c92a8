# Writes stayed paused for up to an hour after a provider had recovered

**Found by** a reading of [write-budgets.md](../write-budgets.md).

**Symptom.** After about ten minutes of failed batches or lost pads, the doubling pauses outlasted the fault.

**Cause.** Only time or a change of leader ended a pause.

**Fix.** A pause of over 8 s ends once the provider stores a probe of a flush's size (`BatchProbe`). Its twin, the pause of the pad pool's
replenishment, ends once no node has restarted or returned for 30 s. A provider can forge both, so a budget allows four early ends in
a row and then one in 15 minutes. After a fault that neither signal shows, service can therefore take 15 minutes to resume.

**Test.** `StorageNodesTest` and `PadReplenishmentTest`.

**Cost.** By calculation, a lying provider causes four useless retries an hour instead of one.

**Attempts that failed.** None.

**Open** (N-write-pause). `StorageNodesTest.writesResumeSoonAfterAFaultThatProbesDoNotShow` is an expected failure. Each retry leaves shares at three providers,
which cannot be deleted while the backup fails. Retries at a fixed interval would therefore fill their disks, unless such shares were deleted without the backup.
