# The client's transport

**Problem.** `import` must keep up with tens of thousands of stores a second, and the load generator
must hold an exact number of connections and send on its I/O threads.

**Options.** The JDK's `HttpClient` would add no dependency, but has no per-client control over the
number of connections, so "10,000 connections, all reconnecting" cannot be expressed. It was rejected
for that reason and not timed. A hand-written HTTP parser for the generator alone would have meant
that the benchmark does not exercise the library that applications use.

**Choice.** One Netty transport for both. Each I/O thread owns its connections, so a request made on
that thread takes no lock. A pool is a queue of slots: an HTTP/1.1 connection supplies one and an
HTTP/2 connection up to 256, so both protocols share the queueing, timeouts and failure handling.
Export streams use blocking JDK sockets, which give backpressure without more code.

**Routing.** Clients have no keys, so they cannot compute shards. A map from id to shard would keep
ids in memory and allocate for each request. A direct-mapped `int[]` of hash fingerprints does
neither, and a collision costs one forwarding hop. `import` sees each id once and turns it off. Clients
that may read all ids later got a [routing key](scaling.md#a-routing-key-for-clients).

**Refused or unknown.** The tempting rule, to report the last attempt's status, is wrong: after a
timeout, a later 503 says nothing about the first attempt. Unknown therefore persists until the shard
itself answers.

**Mistakes.**

- The first `openStream` built a TLS context for each call. The JDK reuses connections only for one
  socket factory, so each export partition paid for a handshake.
- 404, 405 and 409 were missing from the statuses that mean "no effect", so a refused admin call was
  reported as an unknown outcome.
- `import` accepted `"resourceType": " Patient "` and stored the record under that id. Feeding it
  mistyped variants of a sample file showed this. It is now a bad line.

## Believing a status (0.3.0)

Behind a proxy without a route, `getAll` returned 31 of 60 records and no error. The same kind: a proxy's 503 or 400 counted as
"no effect" although it may follow a forwarded write, and a proxy that encodes `%2F` again makes a real gateway answer for another id.

| Option | Result |
| --- | --- |
| Require `code: record_not_found` in the body | HEAD has no body, and it does nothing for 200, 204 and 304. |
| The gateway echoes a digest of the id | 0.2.0 gateways do not, and a store has then already gone to the wrong id. |
| Require `Vadelma-Shard`, or a `urn:vadelma:problem:` type for a refusal; send a CRC of the id for the gateway to check | Chosen. 0.2.0 sends both and ignores the CRC. |

Generated clients: the `native` Java template can send only a `String` or JSON, and the Python one calls `json.dumps` on any body with a
JSON media type. No schema makes them send bytes. A special media type on `PUT /v1/records/` would make a 0.2.0 gateway store the
envelope as the record, so envelopes have a path of their own, and the raw PUT is `x-internal`, which the generator skips.

A download at 24 KiB/s was cut off after 30 s without a completed write, because the socket's buffer hides progress. The gateway now also
waits until a reader at 16 KiB/s would have drained up to 2 MiB. A stalled large download is therefore closed after 128 s, not 30 s.
