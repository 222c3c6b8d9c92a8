# Disk use grows while a provider keeps lying (open)

**Found by** a reading of the journal.

**Symptom.** The other providers' nodes keep growing while one reports false restarts and losses.

**Cause.** The write budgets limit the rate of replacement pads, but not their sum.

**Fix.** None.

**Test.** `RejectedWritesTest.diskUseStopsGrowingWhileAProviderKeepsReportingLosses`, an expected failure. Failed backups of earlier
leaders, and the log during a refill, have none.

**Cost.** None.

**Attempts that failed.** None was made.
