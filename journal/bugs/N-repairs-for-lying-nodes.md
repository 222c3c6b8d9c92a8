# Lying nodes made an idle shard repeat its repairs (fixed)

**Found by** seed 111353 of the oblivious simulation, on f439a074: it put 7.75 GB, where its steps allow 7.71.

**Symptom.** One of three nodes lied at each provider, so there was no spare. The idle shard ran 16 repairs in 75 s, of about 200 MB each. No record was at risk.

**Cause.** Each node got four prompt repairs, and then delays of 4, 8 and 16 s, which the other nodes' repairs filled. That was bounded, but by eight repairs per node in the first minutes.

| Option | Result on that seed |
| --- | --- |
| Back off sooner only while a node has not been complete since its last repair | Still over the limit. The false listings come at random, so each node looked complete in between. |
| One backoff for the shard | Not tried: a lying node would delay the repair of an honest one. |
| Skip the level 0 passes of a small repair, which write half of its bytes | Not tried: it needs more space on small nodes. |
| On an idle shard, a node's repairs wait 4, 16, 64, ... s after the first (chosen) | 10 repairs, and 7.02 GB in all |

**Test.** `RepairTest.idleShardRepairsOneNodeThreeTimesInAMinuteAndAgainAfterARequest`

**What remains.** The margin to the simulation's limit is small for four lying nodes. A repair of 55 MB still writes about 200 MB on a small shard.
