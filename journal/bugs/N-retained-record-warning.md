# The warning of a late erasure blamed a split or an upgrade for a retained record

## Found by

A model that read the code. It was reproduced in a test, not on real programs.

## Symptom

While the parent of a finished split retained an unreadable record, `status` gave the cause "a shard is out of service, being split or not upgraded".

## Cause

The tracker had one text for every inspection without an observation.

## Fix

The warning names those shards, and points to their quarantined pages.

The time still stands, and must: the child may have deleted the record, whose shares the parent keeps. The quarantined page would also stop it by
pinning its extent ([H11](H11-quarantine-pins-extents.md)).

## Test

`ErasureTrackerTest.warningNamesTheParentThatRetainsAMovedRecord`.

## Cost

None.

## Attempts that failed

None.
