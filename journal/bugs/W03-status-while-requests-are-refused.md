# `status` says degraded while every request is refused

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

With three of five gateways down and a shard that kept its majority, `status` exited with 7 while every fetch got 503.

## Cause

`Diagnosis` listed a gateway's problems, but only shards and providers decided on availability.

## Fix

The cluster is unavailable unless some gateway that answers has none of the problems for which it refuses requests. That covers unwritable audit logs too.

## Test

`GatewayDiagnosisTest`.

## Cost

None. A gateway of 0.3.0 counts as admitting requests.

## Attempts that failed

None.
