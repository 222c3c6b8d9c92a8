# H12: the audit log's compression let ids be guessed

## Found by

The model that wrote the audit log, which documented it. The test below reproduced it.

## Symptom

A block with two equal ids was shorter than one with two different ids of that length. A caller who could watch the files' sizes could test
guesses of the ids that others requested.

## Cause

All callers' events of 100 ms were compressed together before their encryption.

## Fix

The writer uses zlib's stored blocks, so a block's size depends only on the lengths of its events. The reader accepts the few more bytes that a
full backlog then takes.

## Test

`AuditLogTest.blockSizeDoesNotShowWhetherTwoIdsAreEqual` and `blockOfAFullBacklogIsReadable`.

## Cost

By its layout an event takes about 100 bytes, and a write more, against a measured 35 with compression. Speed not measured.

## Attempts that failed

None.
