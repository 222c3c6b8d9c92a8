# U3 (partly open): false replies, a rotation or an erasure weaken the cover

## Found by
A model that compared the manual and the journal of release 0.3.0 with its promises.

## Symptom
| Trigger | Before the fix | Limit | Now |
| --- | --- | --- | --- |
| Omitted log extents, then a new leader | Recent misses kept as little as 0.11 of the longest delay | over 0.9 | met |
| A report of low space | All cover reads reached two providers at the same time | under 0.25 | met |
| Withheld shares, then a new leader | The retries showed which pages are live | chance | met |
| A key rotation; an erasure | 2,919 and 113 entries left the pool early | 0 | met |
| A key rotation or an erasure, with a report of low space | The pool is flushed early | 0 | open |
| A share that is withheld until the sweep has passed it | Only a live page is still requested | no difference | open |

## Cause
A new leader counted its predecessor's first 2,048 rewrites, its stalled batches and the pages that returned from quarantine as elapsed delay.
`RoundReads` deferred no share while space was low. The directory knew only the live quarantined pages. An outdated extent flushed its entries, and a log extent the whole pool.

## Fix
`PageMarks` records the pages that did not advance the pool's clock, and the dead quarantined pages. No result of a command depends on it, and release 0.3.0
rejects the new command without effect. While space is low, the sweep reads the deferred shares that it passes, and all others stay staggered.
The entries of outdated extents are logged again and keep their due times.

## Test
`InducedLeakageTest`, on 3,000 records, with a control for each trigger. The two open rows are its expected failures. Only the test of a new leader's retries scores a
provider's guesses; the others measure the mechanism. `DirectoryTest` covers the marks. It failed with each of seven defects: no mark for a rewrite, for the end of a quarantine or for a dead page,
no removal from the window or with the extent, no marks in the snapshot, and no rejection of a raised page count. No test stalls batches before a change of leader.

## Cost
A rotation or an erasure writes each page with a waiting entry once more. Each dead page that fails takes one command. A mark takes 8 bytes of a checkpoint.
With staggering on full disks, the first workload of `DiskSpaceTest` peaked at 51 to 53 of 64 segments on 16 seeds.

## Attempts that failed
No fix was built for the two open rows:

- A rewrite needs log extents, which are not opened while space is low, because they would take the reserve that deletes and the sweep need. A leader cannot tell
  a false report from a true one, and an erasure must not wait for space.
- A dead page must be deleted by the erasure deadline, and an unreadable live page must be kept. So a provider that withholds a share for that long sees which of the two happens.
  Keeping dead pages until then would delay this leak, but a provider could then pin any space.
