# A drain to a wider layout refused stores or filled the new nodes

## Found by

A model that wrote none of the code, testing changes of members.

## Symptom

Three nodes with copies were replaced by six with 4+2. With another operator, all stores got `disk_full` on nearly empty disks. With the same operator, an accepted drain filled the new nodes, and deletes and fetches failed too.

## Cause

Peers copy an extent in its present layout, and the sweep rewrites it for another operator in the new one. `ProviderSpace` assumed copying for both, and `SpaceCheck` rewriting. The fix of A7 introduced the first.

## Fix

Both distinguish the two cases.

## Test

`DiskSpaceTest.storesContinueWhileAnotherOperatorTakesOverWithAWiderLayout` and `SpaceCheckTest.peersNeedSpaceForThePresentLayout`.

## Cost

A drain within one operator needs space for the present layout.

## Attempts that failed

Comparing the present layout with the sum of the capacities let one large node count for several copies, as a second tester found.

The first test first stored four batches, which no capacity allowed with the fix and refused without it: a freshly loaded shard also reserves space for its own growth. It stores one.
