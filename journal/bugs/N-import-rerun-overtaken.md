# Stores of a stopped `import` overtook its rerun

## Found by

A model that wrote none of the code, testing the clients.

## Symptom

After a network outage, an import exited with 6 and its rerun with 0. About 20 s later, deleted records were back and updates were lost.

## Cause

The first process's requests stayed in its kernel's send queues, and were valid for 4 minutes. The lines of an id are ordered only within one process.

## Fix

The bulk commands backdate `Vadelma-Start-Time`, so that a write expires when its client would give up on it. `BulkClient.close` waits
until the writes without an answer have expired, and a resumed import waits for those of a killed run. Not covered: a killed run that has no checkpoint, or
records of 2 MiB or more, if a request is also delayed until the rerun has written its id again. That run leaves nothing to tell the next one.

## Test

`BulkCommandsTest.delayedStoreHasNoEffectAfterItsClientIsClosed`.

## Cost

Exit code 6 comes 27 s later, or up to 107 s with large records, and a resumed import starts 27 s later.

## Attempts that failed

Idempotency keys that are derived from the lines were ruled out on paper: the key of an id's first line expires before that of its second, so a rerun could apply only the first.
