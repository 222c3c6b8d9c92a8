# A12: a slow HTTP/2 download was cut off after 120 s

## Found by

A model that wrote none of the code, testing the HTTP API.

## Symptom

A download of 4 MB at 18 KiB/s ended after 2.3 MB.

## Cause

The stream closes once its bytes are in the socket buffers, and the connection then counted as idle.

## Fix

The idle timeout starts once a client at 16 KiB/s would have read those bytes.

## Test

`ClientLimitsTest.http2ConnectionOutlastsTheSlowReadingOfItsLastResponse`.

## Cost

An idle HTTP/2 connection can stay open for up to 640 s longer.

## Attempts that failed

None.
