# A split does not check a PostgreSQL member without `capacity_mib`

## Found by

A model that fixed [N-split-postgresql-space](N-split-postgresql-space.md). It was reproduced in a test.

## Symptom

A split, which cannot be cancelled, is accepted although nothing shows that the server has space for a second copy of the moving records.

## Cause

SQL does not tell the gateways' role a server's free space, so `SpaceCheck` has only the configured capacity.

## Fix

None in the paged engine. Refusing every such split would also stop those that fit.
[The oblivious engine](../engine-splits.md) refuses them (`SpaceCheckTest.splitNeedsThePostgresqlMembersCapacity`).

## Test

`SpaceCheckTest.splitIsRefusedWhileThePostgresqlMembersSpaceIsUnknown` is expected to fail.

## Cost

None.

## Attempts that failed

None was built.

It ended with [the paged engine](../deleting-the-paged-engine.md).
