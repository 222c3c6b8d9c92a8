# L20: a truncated stream, and a retry with an empty body

## Found by

A model that wrote none of the code, testing the HTTP path.

## Symptom

On Java 17, `openStream` ended a truncated record without an error. `records.py` stored 0 bytes when it retried a file object.

## Cause

The stream of Java 17 does not check `Content-Length`. The example sent the exhausted file again.

## Fix

`LengthCheckingInputStream` counts the bytes. The example reads a file once, and rejects iterators.

## Test

`LengthCheckingInputStreamTest`, `ExamplesTest`. The tests run on Java 25, whose own stream hides whether `openStream` uses the check.

## Cost

None.

## Attempts that failed

None.
