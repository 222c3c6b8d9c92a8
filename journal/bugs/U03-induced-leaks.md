# U3 (open): false replies, a rotation or an erasure weaken the cover

## Found by
A model that compared the manual and the journal of release 0.3.0 with its promises.

## Symptom
| Trigger | Measured | Limit |
| --- | --- | --- |
| Omitted log extents, then a new leader | Recent misses keep as little as 0.11 of the longest delay | over 0.9 |
| A report of low space | All cover reads reach two providers at the same time | under 0.25 |
| Withheld shares, then a new leader | The retries show which pages are live | chance |
| A key rotation; an erasure | 2,919 and 113 entries leave the pool early | 0 |

## Cause
A new leader counts its predecessor's first 2,048 rewrites as elapsed delay. `RoundReads` defers no share while space is low. Only live pages are
quarantined in the directory. An outdated log extent flushes the whole pool.

## Fix
None yet.

## Test
`InducedLeakageTest` has five expected failures on 3,000 records, and a control without each trigger. Only that of dead pages scores a provider's
guesses; the others measure the mechanism.

## Cost
None.

## Attempts that failed
No fix was attempted. Two set-ups did not show dead pages: a new leader just after the withholding, and 12,000 fetches under one leader.
So no test shows that the sweep alone reveals them.
