# Disk use grew while a provider kept lying, and over changes of leader

**Found by** a reading of the journal.

**Symptom.** The other providers' nodes kept growing while one reported false restarts and losses. The write-ahead log grew during a refill,
and without bound if leaders changed faster than they refilled.

**Cause.** Each failed flush left an extent without a committed slot. Extents were released only in write order, and the oldest could not be
relocated without pads. No extent at all was released during a refill.

**Fix.** Beyond eight, extents that never held a share of a page are released out of order (`Sweeper.releaseDroppedPads`). During a refill,
the log extents without a page in the inherited window are released. The refill does not read them, so it skips nothing.

**Test.** `RejectedWritesTest.diskUseStopsGrowingWhileAProviderKeepsReportingLosses` and `ColdRefillTest.windowStaysBoundedWhenNoLeaderFinishesItsRefill`.

**Cost.** Providers learn that such an extent was never used.

**Attempts that failed.** Releasing only extents of committed pads changed nothing, since no flush committed.
