# W7 (open): four false alarms

## Found by
The fault suite and the runs on many machines.

## Symptom
1. A `page_unreadable` that ends by itself logs advice to restore a provider's disks.
2. `keys retire --wait` prints that a generation is needed after removing it.
3. `verify leakage --cluster` reports a label written twice on a sound cluster.
4. `vadelma_bad_shares_total` counted 37 after all processes were killed and restarted.

## Cause
1. Eight unanswered reads quarantine a page and log the advice, even if the holders of its share are only restarting.
2. The key status includes followers, which may be replaying old log entries. That this caused the one observed case is a guess.
3. The check does not exempt the copies of a document, which two gateways may put at once.
4. Not traced.

## Fix
None yet. Raising the reported generation to the oldest in the keyring would hide a shard that really needs a lost key.

## Test
`QuarantineMessageTest`, `RetiredKeyStatusTest` and `ExactChecksTest.passesADocumentCopyThatTwoGatewaysPut` have an expected failure each.
The third uses a synthetic log. The fourth alarm has no test, since its trigger is unknown.

## Cost
None.

## Attempts that failed
No fix was attempted. A restart of 200 ms beside an old disk did not show the first alarm, so the test's takes 6 s.
