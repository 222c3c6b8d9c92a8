# A quarantined page blocked a split, and still blocks a drain (open)

**Found by** a reading of the manual.

**Symptom.** The operation waited until the page's records were readable, overwritten or deleted.

**Cause.** A handover copies a record by fetching it, and a drain ends only when no extent names the node. Dropping the record would turn
a refusal into a wrong 404, or lose a record whose nodes may return.

**Fix.** After 3 s the child gets a placeholder: a row with the version and size, but no page. It is refused like a quarantined record.
The parent deletes a moved record only if the child has no placeholder for it. It keeps the others, and sends each once it is readable
(`RecordDropper`, `RetainedRecords`). A child that splits in turn does the same with its placeholders.

**Test.** `SplitAvailabilityTest.splitFinishesDespiteQuarantinedPages` and `unreadableRecordsReachTheChildrenOnceTheirPagesReturn`.

**Cost.** A new directory command and three split requests. A parent sends no placeholder until its gateway has seen release 0.4.0 at every gateway, so a gateway that
is down can still delay such a split. Dropping waits for the child, and for its leader to run 0.4.0.
Each leader of a parent scans its records once for each finished handover, and repeats that while it retains a record.

**Attempts that failed.** None.

**Open.** A drain waits if repair cannot move a pinned extent: it has no spare at its operator, or the lost share is at the draining provider.
The node may then hold the only copy of a share that the page needs, so a fix needs that of [H11](H11-quarantine-pins-extents.md).
`OperatorChangeTest.drainFinishesDespiteQuarantinedPages` is an expected failure.

The paged engine and those tests are deleted. The open part remains in the oblivious engine, as an expected failure in `FaultyNodeTest`.
