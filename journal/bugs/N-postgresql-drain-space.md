# A drain could fill a PostgreSQL member

## Found by

A model that read the code while it fixed other bugs.

## Symptom

`membership apply` accepted a drain to a server whose `capacity_mib` could not hold the shares. Stores then got `disk_full`.

## Cause

The space check used only the reports of provider nodes.

## Fix

A drain that leaves a provider with only PostgreSQL members is checked against a third of their `capacity_mib`. A member without that key
passes, because SQL cannot query free space. A split is not checked against it.

## Test

`SpaceCheckTest.drainToAPostgresqlMemberNeedsThreeTimesTheShares`.

## Cost

None.

## Attempts that failed

None.
