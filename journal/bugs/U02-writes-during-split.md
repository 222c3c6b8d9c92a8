# U2 (open): a split shows which writes belong to moving records

## Found by
A model that compared the manual and the journal of release 0.3.0 with its promises.

## Symptom
During the copy, providers can tell whether a store or delete is of a record that moves.

## Cause
The parent passes such a write to the child at once, and other writes cause no traffic there.

## Fix
None yet.

## Test
`SplitWriteLeakageTest.storeDoesNotShowWhetherItsRecordMoves`, which is expected to fail. True positives exceed false ones by 0.88, against
three standard errors of 0.29. Fetches of the same records score chance. A provider stalls the copy by withholding 8 shares, which is its best case.

## Cost
None.

## Attempts that failed
No fix was attempted.
