# `cluster stop` stopped nothing if the log directory was a link

## Found by

A model that wrote none of the code, testing the fixes to the command line.

## Symptom

The command reported success while all nodes ran.

## Cause

A process counted as another cluster's if the parent of its working directory was not the cluster's directory.

## Fix

It counts as another cluster's only if that parent holds another pid file of the node. That missed a copy of a running cluster
with linked logs, and `cluster stop` on it stopped the original. So a node's standard input is now an empty file beside its pid file, which gives the same evidence.
The directories are compared, not the pid files, which a copy made with `cp -al` shares; a model that tested the operator's tools found that.

## Test

`NodeProcessTest.processIsFoundIfItsLogDirectoryIsASymbolicLink` and `LocalClusterTest`.

## Cost

Not measured.

## Attempts that failed

None.
