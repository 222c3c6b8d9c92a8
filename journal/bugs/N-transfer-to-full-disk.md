# A follower with a full disk was chosen to lead

## Found by

A model that tested faults saw it once.

## Symptom

The leader transferred its shard to that follower, whose election failed.

## Cause

A follower whose log has not yet failed a write counted as healthy, although it could not store a new term.

## Fix

A member with less than 16 MiB free, below which it would not reopen either, is faulty. So it is no target while another is ready, and as a leader it hands over.

## Test

`FaultyLeaderTest.followerWithAFullDiskIsNoTargetOfATransfer`.

## Cost

Each member reads its free space 25 times a second.

## Attempts that failed

None.
