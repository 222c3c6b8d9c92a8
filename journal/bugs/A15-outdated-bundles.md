# A15: gateways with outdated bundles could not join

## Found by

A model that wrote none of the code, testing changes of gateways.

## Symptom

After `reset-admin`, `membership apply` failed if the new gateway came first. A restored gateway whose peers had been replaced never rejoined.

## Cause

Commands stopped at the first 401. A gateway asked only the peers in its own file.

## Fix

Commands report a 401 only if more gateways refuse the token than accept it. Until it has caught up, a gateway reads the providers' copy of the
membership every 5 s, and adopts a newer one that names it.

## Test

`CredentialIssueTest`, `MembershipLoaderTest`.

## Cost

Not measured.

## Attempts that failed

None.
