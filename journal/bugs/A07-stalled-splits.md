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

**On a slow machine** the split still stalled, in a run where stores of 4 MiB took 5.5 s. A copy of that size had a fixed timeout of 6.2 s, and five
doublings of the cutover's time took 56 s. The run left no trace, but the simulation stalls in that way. A large request's timeout now doubles up to three times,
and the second cutover gets three times the slowest copy.

**After the split.** On disks over about 60% full, an activated child refused stores that its parent had accepted: it is densely packed, so its
proportional part of the spare space was too small for its growth. It now gets at least the part of an average shard
(`childAcceptsStoresOnDisksThatAreMoreThanHalfFull`). The parts can then total more than the spare space, but each shrinks with it.
