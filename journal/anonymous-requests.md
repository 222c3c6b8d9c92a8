# Requests without a valid token

## Problem

In 0.1.0 a client without a token could make a gateway refuse valid requests in three ways: a body
on `/livez` reserved body memory, each 401 wrote an audit entry, and idle connections took the file
descriptors that the audit log needs. With a limit of 1,024 descriptors and 2,048 idle connections,
a new client got no answer in 8 s.

## Options

| Option | Result |
| --- | --- |
| Close new connections at the limit | Not built. It protects the audit log, but idle connections then keep every new client out. |
| A short timeout for the first request | Not built. A flood only reconnects sooner, and a reconnect storm needs the 30 s. |
| Close the oldest connection that has shown no token, from the address that has most | Chosen. It needs no setting, and a flood from one address displaces only itself. |
| A memory pool for requests without a token | Not built. A flood would fill it, and `/readyz` would fail. Probes now run on the event loop and reserve nothing. |
| Audit no 401 | Not built. A revoked token that is still in use must be visible, so 20 a minute get an entry and the rest a count. |

## What the first design missed

- The forward port and the Raft port accept anyone's TCP connection too. The first test of the Raft
  port passed without a fix, because it counted descriptors only after the 3 s timeout had closed the
  flood. Counting during the flood showed 1,024 of 1,024 in use.
- Netty logs each failed TLS handshake. 18,269 idle connections wrote 7.2 MB to the gateway's log in 15 s.
- Bytes do not bound memory. A 16 KiB head can have thousands of fields, one read can hold thousands
  of pipelined requests, and an HTTP/2 client with a window of 0 keeps 4,096 streams open.
- Resetting streams whose responses are blocked hit Netty's limit of 200 resets in 30 s. That closed
  the connection, with the valid request that shared it, as it would behind a proxy.

## Measurements

One gateway with a 1 GiB heap, on a busy shared machine. Six processes flooded it for 15 s from the
valid client's own address. The valid client opened a new connection for each store.

| Flood | Connections | Live heap | Peak descriptors | Valid stores that succeeded |
| --- | --- | --- | --- | --- |
| None | | 40 MiB | 184 | |
| Idle TCP | 18,269 | 59 MiB | 4,282 | 5 of 5 |
| Incomplete 20 KB heads | 6,660 | 226 MiB | 4,283 | 46 of 46 |
| HTTP/2, 4,000 blocked streams each | 2,508 | 41 MiB | 194 | 82 of 82 |
