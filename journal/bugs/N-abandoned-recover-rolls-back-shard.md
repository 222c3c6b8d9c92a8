# An abandoned `recover` rolled a shard back

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

`recover` ran on one gateway only, and the others served again. When that gateway started, it undid all their writes since, without a warning.

## Cause

The seed's term and index come from the clock, so it beat every Raft log. The positions and extent numbers that a recovery skips made the newer extents look like garbage.

## Fix

- The seed stays in `raft/shard-N/seed`, hidden from the peers, until `SeedReviewer` sees a seeded majority, or no Raft log at any gateway. Otherwise the member discards it.
- A majority may have been seeded later than the seed was read. So a restored directory refuses with `recovery_required` if a full backup starts in the positions that it skipped, or two providers list a [trailer](L12-old-directory-served.md) there.
  The trailer covers an old leader that only continued its segment.
- Twin: `--replace-state` reads the backup of every shard whose state it renames, also on a gateway that does not lead it.

## Test

`GroupSeederTest`, `RollbackDetectorTest.restoredDirectoryIsRefusedIfTheShardServedAfterItWasRead`, `restoredDirectoryIsRefusedIfTheOldLeaderContinuedItsSegment` and `RecoveryTest.oneShardOfFiveReplicasIsRestoredDespiteAcceptedDamage`.

## Cost

With `--replace-state`, every member reads the backup; not measured. `recover` must be repeated if a node that was down returns early with a newer full backup. A gateway of 0.3.0 ignores the `seed` file.

## Attempts that failed

None.
