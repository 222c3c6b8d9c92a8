# A quarantined page blocks a split or a drain (open)

**Found by** a reading of the manual.

**Symptom.** The operation waits until the page's records are readable, overwritten or deleted.

**Cause.** A handover copies a record by fetching it, and a drain ends only when no extent names the node. Dropping the record would turn
a refusal into a wrong 404, or lose a record whose nodes may return.

**Fix.** None. A child would need a directory entry for a record that exists but has no readable page.

**Test.** `SplitAvailabilityTest.splitFinishesDespiteQuarantinedPages`, an expected failure. The drain has none.

**Cost.** None.

**Attempts that failed.** None was made.
