# Audit searches missed removed and archived files

## Found by

A model that wrote none of the code, testing backups and guards.

## Symptom

With `--to`, searches and `restore` exited with 0 although a file of the range was missing.

## Cause

Nothing compared the last block read with the next file. `restore` did not look for gaps when no write matched.

## Fix

The reader checks the chain and the crash marker against the next file. A range that reaches into archived files is an error.
`restore` always looks for gaps, and a plan with gaps exits with 1.

## Test

`AuditGapTest`.

## Cost

One more block is read for each search.

## Attempts that failed

None.
