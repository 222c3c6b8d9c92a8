# W7: four false alarms

## Found by
The fault suite and the runs on many machines.

## Symptom
1. A `page_unreadable` that ended by itself logged advice to restore a provider's disks.
2. `keys retire --wait` printed that a generation was needed after removing it.
3. `verify leakage --cluster` reported a label written twice on a sound cluster.
4. `vadelma_bad_shares_total` counted 37 after all processes were killed and restarted.

## Cause
1. Eight unanswered reads quarantined a page and logged the advice, even if the holders of its share were only restarting.
2. The key status included followers, which may be replaying old log entries. That this caused the one observed case is a guess.
3. The check did not exempt the copies of a document, which two gateways may put at once.
4. A batch commits without its last node, and a kill then loses that node's put. The next leader counted such a piece if it read it before
   it had checked the node's listing. The simulation reproduces that; the original run cannot be traced any more.

## Fix
1. Only missing or forged shares give the advice. Unanswered pages give a warning.
2. A follower's need for a retired generation is ignored. A leader's still shows.
3. `DocumentPuts` exempts equal puts from distinct gateways, unless their owner's puts show it to be a shard:
   by their sizes, or by a stream other than `data`, which an idle shard has too.
4. A missing piece counts only if its node is verified, and its copy is this leader's or was listed as complete.

## Test
`QuarantineMessageTest`, `RetiredKeyStatusTest`, `ExactChecksTest.passesADocumentCopyThatTwoGatewaysPut` and
`BadShareCountTest.putsThatACrashOfAllProcessesInterruptedAreNotCounted`. Each class also shows that the true alarm remains.

## Cost
Shares that a node lost while it was down are repaired without being counted.

## Attempts that failed
None.
