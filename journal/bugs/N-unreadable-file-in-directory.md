# One unreadable file stopped every import of its directory

## Found by

A model that wrote none of the code, testing imports.

## Symptom

With a dangling link in the directory, `import` stored the files before it and exited with 6, which says to run it again. Each run stopped there.

## Cause

Only files that were named as arguments were checked before the first store.

## Fix

The files of a directory get the same check, so the command exits with 2 and stores nothing.

## Test

`ImportFormatsTest.unreadableFileInADirectoryIsAUsageError`.

## Cost

None.

## Attempts that failed

None.
