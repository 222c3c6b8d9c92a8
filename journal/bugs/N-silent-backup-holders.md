# An old directory served while the holders of a newer backup were down

## Found by

A model that read the code while it fixed other bugs. It was not reproduced on real programs.

## Symptom

A leader with an old directory returned deleted records in two cases:

1. It had been paused while its two peers lost their disks, and the nodes with the newer backup were down.
2. Only two providers held the newer backup, and two machines of both were down.

## Cause

1. Only a member that had itself restarted waited for silent nodes.
2. It waited for any two providers, although a delete is acknowledged once any two hold its proof.

## Fix

1. Members report the term in which they opened their log. A leader also waits if a majority may have opened theirs since a leader last served (`StartTerms`). A member without a report counts as restarted.
2. `BackupEndChecker` waits for three providers.

## Test

`VoteThresholdTest.startTermIncludesTheTermInWhichBothPeersLostTheirDisks` and `UndetectedRollbackTest.oldDirectoryWaitsForTheOnlyTwoProvidersThatHoldADelete`.

## Cost

After such starts, a shard answers no fetch while two providers each have two machines down; before, it took three. A peer of 0.3.0 counts as restarted.

## Attempts that failed

None.
