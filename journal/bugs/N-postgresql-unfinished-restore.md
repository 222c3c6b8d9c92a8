# Gateways used a PostgreSQL database during the restore of its dump

## Found by

A model that wrote none of the code, testing the connectors.

## Symptom

After the provider moved its database with `pg_dump` under running gateways, deleted shares stayed for good, and `erased_before` passed them.

## Cause

A dump loads the counts and the identity before the shares. Deletes in between removed only count rows, and a partition that was not yet
loaded looked truncated.

## Fix

Every request checks that each table has a valid primary key, which a restore creates after the table's rows.
A load into tables that already have their keys cannot be detected, so the manual says to keep the gateways out of it.

## Test

`PostgresqlIdentityTest.unfinishedRestoreIsRefused`.

## Cost

Three more catalog lookups for a request; not measured.

## Attempts that failed

None.
