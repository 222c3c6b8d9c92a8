# The JVM wrote into exports and fetched records

## Found by

A model that wrote none of the code, testing clients and connectors.

## Symptom

On a machine without transparent huge pages, `export --gzip > FILE` started with a JVM warning and exited with 0. On a nearly full disk, `get` appended a JVM error to the record.

## Cause

The JVM writes its log and its errors to standard output. The launcher also made `put`, `get` and `delete` dump a class archive at exit, and a failed dump changed their output and exit code.

## Fix

`common.jvm` sends all JVM output to standard error. No command dumps an archive.

## Test

`LauncherOutputTest`.

## Cost

`put`, `get`, `delete`, `status` and `safe-to-stop` load their classes from the jars at each run. `get --help` took 0.56 to 0.59 s of CPU time instead of 0.52 to 0.53 s, in four alternating runs on a busy machine. A real `get` loads more classes, and was not timed.

## Attempts that failed

None.
