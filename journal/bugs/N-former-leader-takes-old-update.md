# A former leader applies an old update of the successor's stream (fixed)

**Found by** seed 105142 of the oblivious simulation, one of about 5,600.

**Symptom.** A new leader halts with "a block in state UNPINNED cannot be awaited". By reading, an old block could also be cached under a number that another record has since got, which makes that record unreadable.

**Cause.** A deposed leader that had not noticed it kept streaming, under the epoch of its successor. The successor then stopped leading, and accepted an update from ten log entries earlier.
It had removed one of the update's blocks as the leader, and `RemovalHistory` records only a follower's removals.

**Fix.** `CacheReplicator.stopLeading` restarts the history after the applied entry.

**Test.** `WarmSuccessorTest.formerLeaderRefusesAnUpdateFromBeforeItsOwnRemovals`. The cause was traced by logging that block's history in each cache.
