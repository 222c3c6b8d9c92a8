# Idle clients used up their credential's rate limit

## Found by

A model that wrote none of the code, testing clients and connectors.

## Symptom

With 30 idle Java clients, a credential with a rate of 5 got 429 at 2 fetches a second.

## Cause

Each client polls `/v1/routing`, which counted against the limit.

## Fix

That route is exempt. It reads no record, and has its own handler permits.

## Test

`ClientLimitsTest.pollsOfTheRoutingTableTakeNothingFromTheRateLimit`.

## Cost

None.

## Attempts that failed

None.
