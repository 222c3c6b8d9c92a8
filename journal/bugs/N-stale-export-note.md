# `upgrade check` printed a note that did not apply

## Found by

A model that wrote none of the code, testing the operator's tools.

## Symptom

On a current cluster, it said that credentials with `read` "cannot export under this release".

## Cause

The note is for an upgrade from before 0.3.0, which introduced the `export` right, but did not depend on the gateways' releases.

## Fix

It is printed only while a gateway runs 0.1.0 or 0.2.0.

## Test

`BulkCommandsTest.upgradeCheckOfACurrentClusterHasNoNoteOnTheExportRight`.

## Cost

None.

## Attempts that failed

None.
