# An outdated directory served a deleted record

## Found by
A model that read the oblivious engine's backup and wrote none of it. Its predicted test passed at first, and failed once a fetch preceded the copy of the disks.

## Symptom
Gateways started on copies of their disks that lacked only one acknowledged delete, and returned that record. It happened in 14 of 24 timings that delayed a new leader's backup pads and markers.

## Cause
Of the segments that start within the directory, a new leader reads only those that start last. A full backup that ended before the first pads opened a segment for its marker.
The log's next batch then opened one that started earlier, and every later batch went there. Changes of leader could do the same.

## Fix
The writer opens a new segment once the log has passed the start of every other one.

## Test
`RecoveryTest.directoryThatLacksOnlyADeleteIsRefusedAlthoughSegmentsWereOpenedOutOfOrder`, which fails without the fix.

## Cost
One more segment for each change of leader.
