# A corrupted PostgreSQL block failed every deletion of its extent

## Found by

A model that wrote none of the code, testing the fixes of the PostgreSQL provider.

## Symptom

After one flipped bit in a TOAST block, requests for intact records got `provider_unavailable`, and released extents stayed in the tables.

## Cause

DELETE reads the TOAST blocks of its rows. Its error rolled back all extents of the request, and made the server count as unreachable at each retry.

## Fix

After `data_corrupted` or `index_corrupted`, each extent is deleted in a subtransaction. The rows of one that fails move to a tombstone extent,
which does not prevent the truncation of their partition. If that fails too, as with a corrupted heap block, the request is rejected, the server
stays reachable, and the erasure of that partition needs a failover.

## Test

`PostgresqlIdentityTest.extentInACorruptedToastBlockIsDeletedAndErased` and `deleteInACorruptedHeapBlockIsRejected`.

## Cost

Two more round trips for such a request; not measured. Tombstoned rows take space, which `capacity_mib` does not count, until the truncation.

## Attempts that failed

None.
