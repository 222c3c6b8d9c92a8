# Slow readers of batches made small requests fail

## Found by

A model that wrote none of the code, testing clients and connectors.

## Symptom

Six clients that read batch replies of 11 MB at 64 KiB/s caused 503s for other clients' small records.

## Cause

Each record of a reply was charged as a small body, and each connection may take a quarter of that memory.

## Fix

All but the first 64 KiB of a reply are charged to the memory for large bodies.

## Test

`ClientLimitsTest.largeBatchReplyLeavesTheMemoryOfSmallBodies`.

## Cost

A batch over 64 KiB is refused in part while large bodies have exhausted their memory.

## Attempts that failed

None.
