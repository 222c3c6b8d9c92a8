# H9: values of another type issued credentials with more rights

## Found by

A model that wrote none of the code, testing access control and limits.

## Symptom

`"requests_per_second": 0.5` gave no limit, and `"rights": [3]` an admin.

## Cause

`Route.Request.parseBody` kept Jackson's coercions.

## Fix

The mapper for all admin bodies coerces nothing, and the 400 names the key.

## Test

`RequestAccessTest.valueOfAnotherTypeIssuesNoCredential`.

## Cost

A number in quotes, which `openapi.yaml` never allowed, is refused.

## Attempts that failed

None.
