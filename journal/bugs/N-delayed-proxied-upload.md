# A proxy's delayed first copy of a conditional write could apply

## Found by

A model that read the code. It was reproduced in a test, not on real programs.

## Symptom

A conditional store without a key applied 14 minutes after its head had arrived. By then, the 412 of the proxy's second copy no longer blocks it.

## Cause

The write's deadline started after its upload.

## Fix

The deadline starts when the head arrives, as for a keyed write. A copy that is delayed before it reaches a gateway still looks new ([L2](L02-delayed-keyed-writes.md)).

## Test

`RequestIdentityTest.delayedUploadOfAProxiedConditionalWriteHasNoEffect`.

## Cost

Behind a proxy that streams bodies, a conditional PUT whose upload takes over 4 minutes gets 504. A POST with `Vadelma-Method` has no such limit.

## Attempts that failed

None.
