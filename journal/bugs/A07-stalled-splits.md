# A split stalled despite free space, or behind one client's large stores

**Found by** a model that wrote none of the code, testing splits.

**Symptom.** The child refused its copies with `disk_full`, or the split stayed at "100% copied".

**Cause.** A shard may grow only in proportion to its own size, and a child starts empty. A cutover had a fixed 1 s, which is less than the
store and the copy of a large record can take.

**Fix.** `SpaceCheck` refuses a split whose second copy does not fit, and until its activation only the nodes' reserves limit a child.
A cutover that times out while the child answers and no copy fails gets twice the time at the next attempt, up to 32 s.

**Test.** `SplitAvailabilityTest` and `SpaceCheckTest`.

**Cost.** While large stores keep arriving, the writes of the moving class can be held for up to 32 s.

**Attempts that failed.** None.

**Open.** On disks over about 60% full, an activated child can refuse stores that its parent accepted, like any freshly loaded shard.
`childAcceptsStoresOnDisksThatAreMoreThanHalfFull` is an expected failure. A fix must divide the spare space among shards by their needs.
