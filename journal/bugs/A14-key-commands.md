# A14: key commands hung or timed out

## Found by

A model that wrote none of the code, testing external services.

## Symptom

A child of `unwrap_command` hung the start. A key service that takes 2 s a call makes `keys rotate` exit with 6.

## Cause

The output was read to its end, which the child held open. A change makes at least seven calls in series, within timeouts of 10 s.

## Fix

The output is read until the command exits. The slow key service is open.

## Test

`KeyWrappingTest`; `SlowKeyServiceTest` is expected to fail.

## Cost

None.

## Attempts that failed

A longer timeout in `vadelma keys` was written and dropped: by reading, it also lengthens the TLS handshake, which ends failover from a paused gateway.
