# A reopened replica voted with a truncated log

## Found by

A model that wrote none of the code, testing Raft.

## Symptom

A follower with a flipped bit in its Raft log reopened after a full disk, and elected a leader that lacked five acknowledged deletes and two stores.

## Cause

Every reopening repairs the log, which cuts it at the damage. Only the first opening in a process asked the peers for a vote threshold.

## Fix

`GroupMember` remembers the synced index when Ratis closes. If the repaired log ends below it, the member waits for a new threshold.
This covers the reopenings after a stall, a checkpoint download and an ignored term too. [vote-threshold.md](../vote-threshold.md) has the argument.

Twin: `StateMachineDriver` skipped entries by index, so a member kept applied state that the log had replaced. It stops the gateway at such an entry, and
loads a checkpoint of a later term whatever its index.

## Test

`VoteThresholdTest.memberThatReopensWithATruncatedLogElectsNoStaleLeader` and `memberStopsIfAnOverrideReplacesEntriesThatItHasApplied`.

## Cost

A member of three whose log has shrunk waits for both others. A reopening with an intact log waits for nobody.

## Attempts that failed

None.
