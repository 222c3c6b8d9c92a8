# A truncated audit block could hide the next one

## Found by

The model that fixed the audit searches, after one failure of `AuditLogTest`.

## Symptom

An intact block was not listed if the block before it had lost its last byte, and that byte was zero.

## Cause

The first byte of the next header is zero too. It completed the MAC, and the scan went on behind it.

## Fix

The search for a header starts three bytes before the end of the last authentic block. An overlap counts as damage.

## Test

`AuditGapTest.blockWhoseFirstByteCompletesATruncatedBlockIsFound`.

## Cost

None on an intact log.

## Attempts that failed

None.
