# Leaders that all last under a second delay erasure (open)

**Found by** reading.

**Symptom.** With a new leader every 0.8 s, an idle shard still has its old extents at the erasure deadline. With one every 1.25 s, it has none.

**Cause.** Extents age by the directory's clock, which only a leader's log entries advance. An idle leader proposes its second entry after a second.

**Why it is open.** Earlier entries would still miss each election and the end of each term. A clock that followed the gateways' wall clocks could expire idempotency keys early.

**Test.** `LeaderChurnTest.erasureMeetsItsDeadlineAlthoughEachLeaderLastsUnderASecond` is expected to fail.
