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

Open: a gateway cannot tell that a plain PUT is a proxy's repetition, so generated and FHIR clients need `proxy_next_upstream off`.

## Test

`WriteEncodingTest`, `RequestIdentityTest.postWithAMethodHeaderIsThatRequest`, `ExamplesTest`, `OpenApiTest.generatedClientsMustSendAnIdempotencyKey`.
`RequestIdentityTest.plainPutThatAProxyRepeatsIsNotReportedAsRefused` is expected to fail.

## Cost

Proxies must allow POST on record paths. During a rolling upgrade, a write to an old gateway can take two requests. Newly generated clients need the key as an argument.

## Attempts that failed

None.
