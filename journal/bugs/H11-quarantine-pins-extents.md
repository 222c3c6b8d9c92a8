# H11: a quarantined page pins whole extents (open)

## Found by

A model running the simulation; see [unreachable extents](../unreachable-extents.md). The test below reproduces it.

## Symptom

Extents that hold a share of a quarantined page outlive the erasure deadline, with all deleted records in them, also on healthy nodes.

## Cause

Providers delete whole extents, and the page's other three shares are needed if the fourth returns.

## Fix

None yet. `erased_before` stands still meanwhile, and past the deadline `status` warns and names the shard.

Deleting single shares, or copying the needed ones, would show a provider which belong to live pages. Left to try: keep a quarantined page's
readable shares, encrypted again, as ordinary entries of new pages, and release the extents that they came from. That needs entries that belong to no record,
and a page's state outside its extent. An exception would remain: the page's own deleted entries cannot be erased without destroying its live ones,
and an unreachable node erases nothing.

Either design also needs extents that are released at some providers only, since the missing share may return. Listings, stripes and the digests of
repair all assume whole extents at all four. A drain needs the copying design, because trimming moves no share to the new operator.

## Test

`UnreachableExtentTest.quarantinedPagesPinNoReachableExtent`, an expected failure. `ErasureTrackerTest.timeWaitsForEveryShardsRelease` covers the warning.

## Cost

None.

## Attempts that failed

None was made.

The paged engine and those tests are deleted. The open part remains in the oblivious engine, as an expected failure in `RefreshTest`.
