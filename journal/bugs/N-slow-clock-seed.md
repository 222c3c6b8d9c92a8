# A second recovery with a slow clock lost against an old disk

## Found by

A model that wrote none of the code, reading `recover` of 0.3.0. The test first reproduced it.

## Symptom

A gateway that returned with a disk from between two recoveries replaced the recovered log.

## Cause

The seed's term and index came from the clock alone.

## Fix

Each recovery uses the next range of four billion terms after the highest term in the backup. The clock orders only recoveries within one range.

## Test

`GroupSeederTest`'s two tests of a second seed. They do not cover how the restorer reads the term.

## Cost

None.

## Attempts that failed

Adding 30 days only if the clock was behind that term missed the terms that a fence skips, as a second reader and a tester found.
