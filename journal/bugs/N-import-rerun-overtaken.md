# Stores of a stopped `import` overtook its rerun

## Found by

A model that wrote none of the code, testing the clients.

## Symptom

After a network outage, an import exited with 6 and its rerun with 0. About 20 s later, deleted records were back and updates were lost.

## Cause

The first process's requests stayed in its kernel's send queues, and were valid for 4 minutes. The lines of an id are ordered only within one process.

## Fix

The bulk commands backdate `Vadelma-Start-Time`, so that a write expires when its client would give up on it. `BulkClient.close` waits
until the writes without an answer have expired, and a resumed import waits for those of a killed run.

A killed run without a checkpoint leaves nothing to tell the next one, which may run on another machine. Its delayed write harms a rerun only if a later,
different line has the same id. So every import assumes that a run was killed at its own start, and `ReplacementDelay` holds such a line back until the earlier
line's write has expired. A checkpoint does not pass a large record before then, because a resumed run waits only for small ones.

## Test

`BulkCommandsTest.delayedStoreHasNoEffectAfterItsClientIsClosed`, `ReplacementDelayTest`.

## Cost

Exit code 6 comes 27 s later, or up to 107 s with large records, and a resumed import starts 27 s later. An import with two different lines
for one id takes at least 27 s, or up to 107 s if the first is large. So does one of over 1.5 million ids, whose hashes take up to 32 MiB.

## Attempts that failed

Idempotency keys that are derived from the lines were ruled out on paper: the key of an id's first line expires before that of its second, so a rerun could apply only the first.
