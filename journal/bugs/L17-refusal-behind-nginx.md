# L17: a refused store had taken effect behind nginx

## Found by

A model that wrote none of the code, testing the HTTP path.

## Symptom

A gateway died between commit and reply. The client threw `RefusedException`, and the record was stored.

## Cause

nginx repeats a PUT or DELETE at the next gateway and passes on only the last answer.

## Fix

The Java client, the command line and `records.py` send writes as POST with `Vadelma-Method`, which nginx does not repeat once sent. After a 405 from a gateway of 0.3.0, the Java client uses the plain method.

Twin: urllib3 and OkHttp resend a PUT, so generated clients applied a write twice. `openapi.yaml` makes the idempotency key a required parameter.

For other clients, `ProxyRetries` treats a plain PUT or DELETE as a possible copy if it shows a proxy: by HTTP/1.0, the default of nginx 1.22, or by a forwarding header.
Its 408, 429 and 503 become 504. A conditional one is recorded under a hash of the request, and an identical request gets 504 without running. HAProxy by default repeats only requests that it never sent.

Open: a proxy that repeats over HTTP/1.1 and adds no header. Its copy is byte for byte a direct request, and a gateway without a quorum cannot learn
of the first one. The only remedy is to answer no PUT or DELETE with 503, which would take the explicit refusal from every direct client.

Also open: a copy of a write without a key or a condition applies again. It is byte for byte a new request that stores an earlier body again or deletes a recreated record,
and refusing identical requests would block those for ten minutes. A copy whose token was revoked after the first gets 401. It equals a new request with that
token, and answering those with 504 would hide every revocation and expiry from clients behind a proxy.

Also open: a proxy that is set to repeat POST, which RFC 9110 forbids, defeats the Java client too. A model that wrote none of the code, testing proxies, showed it with
nginx's `non_idempotent` and HAProxy's `retry-on`: `put` exited with 5, and the record was stored. The client sees one request and one refusal, and the
gateway that refuses has no quorum, so neither can know of the first copy. The only remedy is to refuse no write behind a proxy. The manual names both settings.

The audit log and the metrics have the refusal itself, or 422 for an identical request. With 504 there, `restore` took the record for unrestorable.

## Test

`WriteEncodingTest`, `ProxyRetryTest`, `RequestIdentityTest.postWithAMethodHeaderIsThatRequest`, `ExamplesTest`, `OpenApiTest.generatedClientsMustSendAnIdempotencyKey`.
`RequestIdentityTest.plainPutThatAProxyRepeatsIsNotReportedAsRefused` and three tests in `ProxyRetryTest` show the open parts, and are expected to fail.

## Cost

Proxies must allow POST on record paths. During a rolling upgrade, a write to an old gateway can take two requests. Newly generated clients need the key as an argument.
Behind a visible proxy, a plain PUT or DELETE gets 504 for refusals that were true too. A conditional one takes the memory of an idempotency key, and cannot be sent again unchanged for about ten minutes.

## Attempts that failed

Running an identical request, and only turning its 412 into 504. A model that wrote none of the code showed that the proxy's first copy can arrive last: it revived a deleted record, after the client had got 412.
