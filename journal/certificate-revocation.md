# Certificate revocation

Problem: the Raft port and the provider nodes accepted any certificate of the gateways' authority. A
test client with a name outside the membership got a shard's checkpoint, and a removed gateway could
delete extents until its certificate expired. A membership check closes the Raft port to removed
gateways, but not to a stolen key of a member, and provider nodes know no membership.

## What an entry names

A renewal keeps the key, certificates are public, and release 0.1.0 kept no record of those it issued.

| Option | Result |
| --- | --- |
| A CRL of serial numbers, checked by PKIX | The thief uses an earlier renewal of the same key. PKIX also rejects the CRL, since the existing authorities lack `cRLSign`. |
| Hashes of public keys | Covers renewals, but not a member whose bundle has been erased. |
| The name, and a time before which it was issued | Depends on the administration machine's clock. |
| Short-lived certificates | The authority must be online, and the cluster stops when it is not. |
| **The name, and a key generation in the high bits of the serial number** | Needs no record and no clock. Existing serial numbers have 127 bits, and so generation 0. |

The container is an ordinary CRL with the name in an entry extension, so the JDK parses it and
`openssl crl` prints it. Entries are only added. "Newer" therefore means "a superset", which, unlike a CRL
number, also stops a list signed from a restored backup from dropping an entry.

## How it spreads

The list is signed, so it needs no Paxos round, and provider nodes could not take part in one. Each Raft
and storage connection sends it before its first request and after each change. A provider node also sends
its own list ahead of a reply, for gateways that were recovered from an old copy. A cluster that has
revoked nothing sends nothing to providers. A separate connection with its own ALPN protocol was
rejected: it needs a reconnect loop and a heartbeat that the existing connections already have.

A trust manager sees neither open connections nor resumed TLS 1.3 sessions, so each message is checked
too, at the cost of one volatile read and one map lookup. Resumption has a second effect: a node with a new key
would keep resuming sessions under its revoked identity, so the Raft client drops its session cache
when its certificate or the list changes.

## A node that was down

A thief who polls the port wins the race against the first gateway's list. Refusing deletes at start
would also refuse the orphan collection that follows each restart, and delaying only deletes would
reorder them with repairs. So a starting provider node delays all requests, in order, until two
different gateways have sent one, or for 1 s. It cannot wait for ever, because it does not know how many gateways run.
