# Lack of memory ended a command with the exit code of an absent record

## Found by

A review of the command line's exit codes.

## Symptom

A command whose heap was too small exited with 3.

## Cause

`-XX:+ExitOnOutOfMemoryError` has that fixed exit code.

## Fix

The launcher has a command's JVM send itself SIGKILL first, which gives 137. Nodes exit with 3.

## Test

`PackageTest.outOfMemoryErrorHasItsOwnExitCode`.

## Cost

Not measured.

## Attempts that failed

None.
