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

A gateway refuses a split unless every gateway answers with release 0.4.0 or later. The command checks the same before it sends the request,
since a gateway of 0.3.0 accepts it. `check-upgrade` expects that message. A split that the command of 0.3.0 starts still waits for the upgrade of the child's leader.

## Test

`MixedReleaseSplitTest` and `SplitCommandTest`.

## Cost

One status call to each gateway for each requested split.

## Attempts that failed

The check in the gateways alone: `check-upgrade` failed when its command reached a gateway of 0.3.0.
