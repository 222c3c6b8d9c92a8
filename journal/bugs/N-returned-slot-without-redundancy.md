# A record whose slot had returned was lost with its replaced array (fixed)

**Found by** seed 103877 of the oblivious simulation: after a restart with two paused nodes, 41 slots that had returned stayed missing. The cause was inferred from that, and then reproduced by a script.

**Symptom.** A provider withheld a slot and restored it. Its nodes then lost their disks one by one, each after `status` showed the last repair as complete. After a change of leader, the record was lost.

**Cause.** A block needs its returned slot until a job carries the block. The slot's array has been replaced by then, so no repair rewrote it and the backlog ignored it.
An idle shard ran that job only for the erasure deadline or a key rotation. The simulation's check of redundancy ignored the same arrays.

**Fix.** A shard that becomes idle with returned slots starts a refresh. Until it or the clients' steps end, such an array counts in the backlog if it lacks a piece.

**Test.** `DamagedSlotTest.returnedSlotSurvivesTheLossOfEachNodeAfterTheRepairOfTheLast`, `DamagedSlotTest.backlogCountsAReplacedArrayWhoseReturnedSlotLacksRedundancy`

**A first fix** applied only while no slot of the shard was missing. `returnedSlotSurvivesTheLossOfEachNodeWhileAnotherSlotIsMissing` still lost the record.

**What remains.** A period of use allows [a fixed number](N-uncorrected-returned-slots.md) of such refreshes. A slot that returns after the last stays in the backlog, if it lacks a piece, until the next request.
