# A backup that 0.3.0 wrote does not show its end

## Found by

A model that read the code. The tests remove the trailers from a current backup.

## Symptom

An old directory serves if one provider has rolled back too. A torn last batch makes a current directory wait for two silent nodes. Both end once a leader of 0.4.0 has served.

## Cause

Without [trailers](L12-old-directory-served.md), the last batches must be read, which needs all four providers.

## Fix

None. In both cases the last batches do not open, so the leader cannot tell an old directory from a torn batch.

## Test

`BackupEndCheckerTest.oldDirectoryIsRefusedAfterOneProviderRollsBackWithoutTrailers` and
`currentDirectoryServesAfterATornBatchWithoutTrailersWhileTwoNodesAreDown` are expected to fail.

## Cost

None.

## Attempts that failed

See [the rollback of one provider](N-old-directory-provider-rollback.md).
