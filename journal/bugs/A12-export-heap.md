# `export` ran out of memory

## Found by

A model that wrote none of the code, testing backups.

## Symptom

Six records of 16 MiB exhausted a heap of 512 MiB.

## Cause

Each of 24 workers held several copies of a record, and kept its line buffer.

## Fix

A line of over 256 KiB needs a permit, of which there is one for each 384 MiB of heap.

## Test

`StreamExportTest.largestRecordsOfAllWorkersFitInASmallHeap`.

## Cost

Fewer large records are exported at once. Speed was not measured.

## Attempts that failed

None.
