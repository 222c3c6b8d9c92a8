# A14: key commands hung or timed out

## Found by

A model that wrote none of the code, testing external services.

## Symptom

A child of `unwrap_command` hung the start. A key service that takes 2 s a call makes `keys rotate` exit with 6.

## Cause

The output was read to its end, which the child held open. A change makes at least seven calls in series, within timeouts of 10 s.

## Fix

The output is read until the command exits. A call to the keyring's acceptors that times out is repeated for up to 4 minutes; a silent
gateway still fails at once, by its heartbeats. The commands that reach a key service wait for 11 minutes, and the client's own
probes still move them away from a paused gateway.

## Test

`KeyWrappingTest` and `SlowKeyServiceTest`.

## Cost

A gateway whose key service or bundle disk hangs delays a change of the keys by up to 4 minutes for each phase.

## Attempts that failed

None.
