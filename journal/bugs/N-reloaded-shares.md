# `erased_before` ignores shares that a PostgreSQL administrator loads again

## Found by

A model that read the code. It was reproduced in a test, not on real programs.

## Symptom

After a data-only load of an old dump into the existing tables, the erasure time advances while the server lists an old extent.

## Cause

The tracker waits for the truncation of the partitions that had rows at its sample. It does not list a PostgreSQL member's extents, so it misses rows that arrive after that truncation.

## Fix

None. A fix would list the extents, and then wait for the next truncation. The dump itself would still hold the shares.

## Test

`ErasureTrackerTest.timeDoesNotPassAnExtentThatADatabaseListsAgain` is expected to fail.

## Cost

None.

## Attempts that failed

None was built.
