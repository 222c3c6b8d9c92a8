# A node that returned empty on a full disk was never replaced

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** Extents still lacked a copy after 200 s, although the provider had a healthy spare.

**Cause.** Only an outage or a rejected put led to a spare. A node that is low on space gets no puts, and its failed repairs did not count.

**Fix.** `Repairer` moves a copy to a spare once its recopies have failed for `node_replacement_seconds`, for any reason but missing or
disagreeing sources.

**Test.** `RejectedWritesTest.spareTakesOverFromANodeThatReturnsEmptyOnAFullDisk`.

**Cost.** Not measured. A change of leader restarts the timeout.

**Attempts that failed.** None.
