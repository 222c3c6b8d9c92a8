# One lost PostgreSQL standby stops service (open)

## Found by

A model that compared the manual with the requirements.

## Symptom

With `ANY 1 (b, c)`, the loss of `c` makes the gateways refuse all requests until the provider, or its failover manager,
removes `c` from `synchronous_standby_names`.

## Cause

A put waits for every named standby, because the provider may promote any of them.

## Fix

None. Suppose that gateways acknowledged puts with `b` alone. If the primary fails and `c` returns, `c` is named and may
be promoted, but lacks those puts. Fetches relocate records, so old records are lost too. Gateways take no part in a
promotion, and the setting is the only state that both sides read.

- A gateway could edit the setting, but that needs `ALTER SYSTEM` on a rented server, and the standbys' copies of the
  setting would not change.
- A gateway could refuse a promoted server that is behind. That detects the loss, but `b` may already have been rewound
  to follow it.
- The manual could demand a comparison of both standbys before each promotion. No gateway can verify that, and one
  mistake loses records.
- A gateway could record in the database that `c` is out of date. `c` is disconnected, so it never gets that record.

No safe fix exists. A put that is acknowledged without `c` is safe only if whoever promotes a standby learns that first. The gateway can
write only to the primary, the primary cannot reach `c`, and after the loss of the primary, `c` looks the same in both cases. The
provider's failover manager has that channel, so removing `c` from the setting is its job.

## Test

`PostgresqlStandbyTest.putSucceedsAfterTheLossOfOneOfTwoStandbys`, an expected failure.

## Cost

None.

## Attempts that failed

Relying on the server's own `ANY 1` lost 2,001 of 4,000 records; see [the PostgreSQL
journal](../postgresql-provider.md#lagging-standbys). The three options above were not built.
