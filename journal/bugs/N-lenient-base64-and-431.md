# Padding inside Base64, and 431 without a body

## Found by

A model that wrote none of the code, testing clients and connectors.

## Symptom

An envelope accepted `YQ==YQ==`. HTTP/2 headers over 16 KiB got 431 without a problem body, where the manual says 400.

## Cause

Jackson decodes each group of four characters by itself. Netty answers oversized headers before the gateway sees them.

## Fix

`EnvelopeCall` refuses padding before the end. `Http2HandlerBuilder` replaces the answer with 400 `malformed_request`.

## Test

`BodyInterpretationTest`, `Http2HeaderTest`.

## Cost

An envelope must be UTF-8, and is scanned once more.

## Attempts that failed

None.
