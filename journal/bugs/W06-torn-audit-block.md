# W6: a torn audit block was reported as tampering

## Found by

A model that wrote none of the code, testing power losses.

## Symptom

After a power loss that kept an append's size and lost one of its sectors, `audit verify` and `audit search` exited with 1.

## Cause

`AuditFiles` accepted only a tail that was too short as an incomplete block.

## Fix

A file's tail also counts as incomplete if it can be one block and has a sector of zeros. Zeroing a tail thus hides as much as truncating it:
the next file's chain or `--head` shows both. Any other change to the tail is an error.

Twin: a torn first block of a file broke the chain at the next start. A zeroed file that is too large for a first append still does.

A file system that exposes old data in place of a lost sector still gives an error.

## Test

`AuditLogTest.blockWithALostSectorIsReportedAsACrash`; `damageThatNoPowerLossCausesIsAnErrorWithoutAHead` is the control.

## Cost

No change of format. Speed not measured; only a damaged tail is read again.

## Attempts that failed

None.
