# `cluster stop` stopped nothing if the log directory was a link

## Found by

A model that wrote none of the code, testing the fixes to the command line.

## Symptom

The command reported success while all nodes ran.

## Cause

A process counted as another cluster's if the parent of its working directory was not the cluster's directory.

## Fix

It counts as another cluster's only if that parent holds another pid file of the node. A copy of a running cluster
with linked logs is therefore not recognized as a copy.

## Test

`NodeProcessTest.processIsFoundIfItsLogDirectoryIsASymbolicLink`.

## Cost

Not measured.

## Attempts that failed

None.
