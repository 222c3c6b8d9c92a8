# A former leader kept a retired slot key in memory

**Trigger.** On the oblivious engine, a gateway led a shard, ran its jobs, and stopped leading. The key generation was then rotated and retired.

**Effect.** The stores of its job threads kept their ciphers, since they dropped retired ones only when they were used. A heap dump then had keys that
derive from the retired generation, which open the slots that a provider may have kept.

**Found by** `KeyRotationTest` on that engine, in which one gateway had led another's shard for a few seconds.

**Fix.** Each replica makes its job threads drop retired ciphers once a second. The test shows the bug only when a leader happens to move, and no test forces that.
