# Returned slots filled the damage table, and stopped the shard (fixed)

**Found by** seed 103602 of the oblivious simulation, one of about 3,700.

**Symptom.** Misses and stores were refused for good, and `abandon-slots` had nothing to abandon. No record was lost.

**Cause.** Read errors at several providers damaged 88 extents, which was the limit. All their slots returned, but the extents stayed for 14 periods of steps.
Meanwhile a job met one slot that was lost. It waited for room in the table, and the steps that would make room waited for the job.

**Fix.** Only extents with missing slots count towards the limit.

**Test.** `DamagedSlotTest.extentsWhoseSlotsHaveReturnedLeaveRoomForALostSlot`

**What remains.** The same wait is possible with 2,048 kept extents, or if the limit is reached by missing slots that wait for their batch. Both take losses at several providers. Neither was reproduced.
