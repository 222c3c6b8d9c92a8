# Record commands misread arguments and descriptors

## Found by

A model that wrote none of the code, testing the HTTP API and the command line.

## Symptom

An id that starts with `-V` or `-h` gave exit code 0 without effect. `get --output /dev/stdout >> FILE` replaced the file. `put ID
<&-` crashed.

## Cause

Picocli suppresses errors after a clustered help option. The output path was resolved to the redirected file. The JVM reused
descriptor 0.

## Fix

A help option must be a whole argument. Descriptors are appended to. The launcher makes a closed standard input unreadable. `get
--etag` exits with 1 if it cannot print the ETag.

## Test

`BulkCommandsTest`, `CommandOutputTest`, `PackageTest.closedStandardInputStoresNothing`.

## Cost

None known.

## Attempts that failed

None.
