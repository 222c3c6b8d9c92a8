# Status was healthy while a split's placeholders were unreadable

## Found by
A model that wrote none of the code, testing the operator's tools.

## Symptom
After the parent's pages became readable again, `status` reported no problem, while the children answered 503 `page_unreadable` until each placeholder was filled.

## Cause
A shard's status counted only its own quarantined pages.

## Fix
It counts each placeholder as one more unreadable page, so `status`, the metric and its alert report the child.

## Test
`SplitAvailabilityTest.unreadableRecordsReachTheChildrenOnceTheirPagesReturn`. Without the fix, it counts 0 instead of 340.

## Cost
While the parent's page is still quarantined, the sum over all shards counts its records too.

## Attempts that failed
None.
