# Leaders that finish no refill miss the erasure deadline

## Found by

A model that read the code while it fixed other bugs. Reproduced in the simulation, not on real programs.

## Symptom

While leaders keep changing faster than they refill, no data extent is released. Deleted records stay at the providers beyond the erasure deadline.
`erased_before` stands still.

## Cause

During a refill the sweep waits, and a leader releases only log extents outside the inherited window. Any other release would make the refill skip pages, and so show that they are dead.

## Fix

Open. A leader would have to sweep and release data extents during its refill without changing which pages the refill reads.

## Test

`SweepDuringRefillTest.leadersThatFinishNoRefillReleaseExtentsWithinTheErasureDeadline`, an expected failure. Its controls have one leader, or a link on which each refill finishes.

## Cost

None yet.

## Attempts that failed

None was made.

It ended with [the paged engine](../deleting-the-paged-engine.md).
