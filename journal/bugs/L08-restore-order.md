# `restore` ordered writes by time

## Found by

A model that wrote none of the code, testing backups.

## Symptom

`restore --apply` deleted records that it should have restored, or wrote the bad value back.

## Cause

An audit time is that of the response, on one of several clocks. Repeated deletes and stores that ended with 504 were also taken
at face value.

## Fix

The leader reports each write's position (shard, replicated clock, apply count), the version that it replaced, and whether it is a
repetition. The audit log keeps them. `RecordHistory` follows that chain back from the current version. If a write has no
position, a step must be right in every order.

## Test

`RecordHistoryTest`, with random times, repetitions and unknown outcomes; `BulkCommandsTest`.

## Cost

Audit blocks have format 3, which 0.3.0 cannot read: 30 more bytes for a write before compression. Forwarded outcomes have an
optional 29-byte field. More records are `unrestorable` after a 504 or with logs of 0.3.0. Speed was not measured.

## Attempts that failed

Replaced versions alone were ruled out on paper: they do not order two lifetimes of a record that each end with a delete.
