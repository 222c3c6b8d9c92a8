# A delete ends in 504 if only one provider takes writes (open)

## Found by

A model that wrote none of the code, comparing the promises with the fix for L23.

## Symptom

Three providers stop taking writes, and a delete that release 0.3.0 could acknowledge through the fourth ends in 504. The delete takes effect, and nothing is lost.

## Cause

A delete is acknowledged only once two providers hold its proof.

## Fix

In part. Once a backup batch is late at three providers, deletes are not proposed, and are refused with 503. Those that were proposed before still end in 504.

No safe answer exists for them. They have taken effect, so a refusal would be false. Only one provider can have received anything since, and its rollback leaves
the state of a crash before the delete, so an acknowledgement would bring L23 back.

## Test

`BackupEvidenceTest.deleteIsRefusedOnceABatchHasFailedAtThreeProviders`; `deleteIsDecidedIfThreeProvidersBeginToFailWithItsBatch` is an expected failure.

## Cost

None while two providers take writes in time.

## Attempts that failed

Both were rejected by reasoning. A write before each proposal only shortens the window, and tells providers a delete from a fetch. An intent in the backup would make
`recover` either apply refused deletes or report damage after ordinary crashes.

The paged engine and those tests are deleted. The open part remains in the oblivious engine, as an expected failure in `BackupOutageTest`.
