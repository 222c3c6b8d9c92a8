# One corrupted PostgreSQL block failed other records

## Found by

A model that wrote none of the code, testing disk faults of a PostgreSQL primary.

## Symptom

After one flipped bit in a block of shares, fetches of records with intact shares failed too.

## Cause

One query reads all labels of a request. The server's error failed all of them, and made the server count as unreachable.

## Fix

After `data_corrupted` or `index_corrupted`, the server tries each label in a subtransaction, and returns the readable shares. The others
count as missing, like a share that fails its checksum at a native node. Their pages are quarantined and retried.

## Test

`PostgresqlIdentityTest.corruptedBlockAffectsOnlyItsShares`.

## Cost

Two more round trips for such a request; not measured. The second reply has a byte limit of its own.

## Attempts that failed

None.
