# Two changes of the voters that ended in 504 left disjoint majorities

## Found by

A model that read the code. It was reproduced in a test, not on real programs.

## Symptom

After two drains whose commits reached two of five gateways, both sides of a partition acknowledged a change of one document.

## Cause

A membership change built on a membership that no majority had committed. So no voter of the old majority [knew of other voters](N-stale-document-quorum.md).

## Fix

A proposer that finds such a membership first commits it on a majority. It then starts again with that membership's voters.

## Test

`ReplicatedDocumentTest.drainsWithUnknownOutcomesLeaveNoDisjointMajorities`.

## Cost

One more round after an interrupted membership change. The next change needs a majority of the interrupted one's voters. Gateways of 0.3.0 do not take this step.

## Attempts that failed

None.
