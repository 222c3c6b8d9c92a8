# U2: a split showed which writes belong to moving records

## Found by
A model that compared the manual and the journal of release 0.3.0 with its promises.

## Symptom
During the copy, providers could tell whether a store or delete was of a record that moves, and tell such a store from a quiet parent's miss.

## Cause
The parent passed such a write, and the result of its idempotency key, to the child at once. Other requests caused no traffic there.

## Fix
`CoverCopier` repeats the steps of a copy for each write outside the class, and for each log batch without a store. The child logs zeros under a
precondition that cannot hold, or deletes a tag that it does not have. Each write also causes a request of `ResultCopier`, with or without a result.
Cover yields to a backlog of real changes and ends with the cutover, so it cannot keep a split from finishing.

## Test
`SplitWriteLeakageTest`. A provider stalls the copy by withholding 8 shares, which is its best case. Its control switches cover off, and every attack must succeed.
The test has 120 operations of each kind, and a limit of three standard errors (0.29). True positives minus false ones in a run with 90, for a guess above the median:

| Guess | Without cover | With cover |
| --- | --- | --- |
| A small store moves | 0.92 | 0.07 |
| A store of 3,000 bytes moves | 0.98 | -0.21 |
| A delete moves | 0.59 | 0.12 |
| A request was a miss, not a moving store | -1.00 | 0.07 |

## Cost
During the copy, the child logs all of the parent's stores, and not only those of its class. The parent fetches each once more, normally from memory.
The message `PutCover` is new, and is sent only once every gateway runs 0.4.0.

## Attempts that failed
None.
