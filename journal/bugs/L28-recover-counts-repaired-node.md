# `recover` counted a lost and repaired node as down

## Found by

A model that wrote none of the code, reading the manual.

## Symptom

With one node lost long before and one down, `recover` needed `--accept-damage` although the backup was whole.

## Cause

Any two silent nodes of a provider counted as damage, whatever they held.

## Fix

A silent node is not counted if the restored directory places no extent on it, and a write quorum of the last log segments' copies answers at its provider.

## Test

`BackupTest.lostAndRepairedNodeDoesNotCountAsDown`. `unreadableOrUnreachableBackupIsReported` covers two silent nodes that hold extents.

## Cost

None.

## Attempts that failed

None.
