# The space check counted an unreachable node's shares as 0 bytes

## Found by

A model that read the code. The test first reproduced it.

## Symptom

A drain was accepted although the new nodes could not hold the present copies, if one of the old nodes was unreachable. The reader had also suspected a refusal
of a drain that fits; no such case was found.

## Cause

`SpaceCheck` took the used bytes only from a node's own report.

## Fix

It multiplies the node's extent count, which the leaders report, by the mean bytes per extent of the provider's other nodes.

## Test

`SpaceCheckTest.unreachableNodeCountsByItsExtents`.

## Cost

None.

## Attempts that failed

None.
