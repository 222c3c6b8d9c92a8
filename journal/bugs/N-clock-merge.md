# A joining gateway made new writes expire

## Found by

A model that wrote none of the code, testing the fixes of the HTTP path.

## Symptom

When a gateway joined after running alone for over 4 minutes, keyed writes got 408 for up to 2 s. The fix of L2 introduced this.

## Cause

`ClusterClock` added the time under its previous id, in case the peer had been frozen.

## Fix

It adds that time only if another gateway shared the id. A lone gateway has no majority, so no key expired under its clock.

## Test

`ClusterClockTest.uptimeOfAJoiningGatewayDoesNotAdvanceTheClock`. The test of a frozen clock gives the restarted peer that majority.

## Cost

None.

## Attempts that failed

None.
