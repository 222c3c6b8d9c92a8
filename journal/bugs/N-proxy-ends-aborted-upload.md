# Behind HAProxy, an aborted upload replaced the record with its first part

## Found by

A model that wrote none of the code, testing proxies.

## Symptom

A client was killed during a chunked PUT through HAProxy 2.6.12 with `alpn h2`. In 3 of 4 attempts, the record then held the first half of the body.

## Cause

HAProxy sends an empty DATA frame with END_STREAM, and only then RST_STREAM. The gateway gets a complete request.

## Fix

An HTTP/2 store that shows a proxy needs a length or a digest. The Java client, the command line and `records.py` always send a length.

Open: a proxy that adds no forwarding header. Its request is frame for frame a direct streamed upload, such as `curl -T -`, which the released manual allows.
Waiting for a possible RST_STREAM proves nothing, since that frame can be late by any time.

## Test

`ProxiedUploadTest`, of which one case is expected to fail.

## Cost

A streamed upload through a proxy that speaks HTTP/2 to the gateways gets 400 without a digest.

## Attempts that failed

None.
