# A split in a cluster of mixed releases was accepted, and then stalled

## Found by

A model that wrote none of the code, testing the fixes for splits during a rolling upgrade.

## Symptom

With two gateways on 0.3.0, a gateway of 0.4.0 accepted a split that the manual says it refuses. The split stayed at "0% of the old copies deleted"
until the child's leader was upgraded. No record was lost.

## Cause

A parent asks its child for placeholders before it drops records, and 0.3.0 cannot decode that request. f0c9df8c, which withholds placeholders
in a mixed cluster, also removed the refusal.

## Fix

A gateway refuses a split unless every gateway answers with release 0.4.0 or later. `check-upgrade` expects that message.
A gateway of 0.3.0 still accepts a split, which then waits for the upgrade of the child's leader.

## Test

`MixedReleaseSplitTest`.

## Cost

One status call to each gateway for each requested split.

## Attempts that failed

None.
