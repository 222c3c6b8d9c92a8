# A key rotation or an erasure spent the budget for log extents at risk

## Found by
A model that read the code.

## Symptom
Rewrites of outdated pages should be free. In virtual time, a rotation on 20,000 records took the budget from 2,048 pages to 1,527.
In a unit test, outdated pages alone took it to 0. Without budget, a log extent at risk waits for repair. No run lost data.

## Cause
`PageRewrites` added one page of budget for each outdated page, and charged it when it was sent. The next retired page cut the budget back to its maximum,
which removed that credit. A batch of fewer than eight pages was also charged for eight.

## Fix
It records which queued pages are outdated, and charges nothing for them. A batch's floor is charged only if it has another page.

## Test
`PageRewritesTest`, of which three cases fail without the fix. That rotation now leaves all 2,048 pages.
One on 2,000 records still takes 96, as before; which rewrites those are was not traced.

## Cost
None.

## Attempts that failed
Two related leads did not reproduce. Both ran in virtual time, with pages of 512 bytes and no request during the rotation:

| Lead | Runs | Result |
| --- | --- | --- |
| A rotation spends the idle write budget | 2,000, 20,000 and 80,000 records; up to 9,371 pooled entries | At most 0.30 of the budget was spent, and 0.05 on the largest shard. The sweep restores it. |
| A rotation stalls while space alternates between low and sufficient | 2,000 and 20,000 records; intervals of 60 ms to 4 s | Each finished within 3 s. Low space can flush the pool early, which is [U3](U03-induced-leaks.md). |

`IdleRotationTest` keeps a small form of both. It fails if a rotation spends the idle write budget.
