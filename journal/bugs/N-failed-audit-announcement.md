# A failed call counted as the announcement of an audit start

## Found by

A model that read the code. It was reproduced in a test, not on real programs.

## Symptom

A started gateway served although no other one had recorded its start, so a later [rollback of its log](N-audit-log-rollback.md) could stay hidden.

## Cause

Releases before 0.4.0 fail that call, so every failure counted. A relay that loses its target and a gateway without free memory fail it too.

## Fix

A failure counts only if the gateway that answered runs a release before 0.4.0.

## Test

`AuditStartTest.gatewayServesOnlyOnceAnotherHasAnsweredItsStart` and `LinkLivenessTest.failedAnswerAnnouncesAnAuditStartOnlyIfThePeerIsOlder`.

## Cost

None.

## Attempts that failed

None.
