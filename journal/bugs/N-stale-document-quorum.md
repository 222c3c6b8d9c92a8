# A gateway with an old membership could change a document without the current majority

## Found by

A model that read the code while it fixed other bugs. It was not reproduced on real programs.

## Symptom

A gateway that had missed three drains changed the credentials, keys or membership with the votes of the drained gateways. The current voters could acknowledge another change with the same version.

## Cause

Only consecutive memberships have overlapping majorities, and no vote said which membership its acceptor knew.

## Fix

Each vote names the voters of its acceptor's membership, with the version. A proposer or reader ignores a vote with a later version and other voters.
An acknowledged change of the voters is committed on a majority of the old ones, so no outdated majority remains. Votes of 0.3.0 name no voters, and still count.

## Test

`ReplicatedDocumentTest.gatewayThatMissedThreeDrainsNeitherChangesNorReadsTheDocument`, with the control `newerMembershipWithTheSameVotersRefusesNoChange`.

## Cost

A change or listing that overlaps a change of the voters can answer 503 or 504.

## Attempts that failed

None.
