# A recovery reported a gap although a node could read the missing batches (fixed)

**Found by** seed 114774 of the oblivious simulation, on 5588e2de.

**Symptom.** `recover` reported 44 log entries of the backup as unreadable. Their first batch had been written while one of three nodes was down, and a second node had then lost its disk.
The third had it, but had had read errors a few seconds earlier. The gap was reported, so nothing was lost silently.

**Cause.** A node omits a share from its listings [after a read error](L07-read-errors-erase-shares.md), and retries it only at the scrub's rate. A recovery asks only for listed items.
The simulation's slow scrub makes that last long. At the default 8 MiB/s, it lasts two minutes for each GB whose reads have failed.

**Fix.** A node retries an extent's unreadable shares before it lists that extent's labels.

**Test.** `DiskDamageTest.listingOfLabelsHasSharesAtOnceWhenTheirReadErrorsEnd`
