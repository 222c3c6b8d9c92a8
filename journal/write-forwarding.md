# Fan-out or forwarding

A gateway sends each page twelve times, and on the test machines sending costs about one core per
230 MB/s. With `forward_writes = 1` it sends four times, and the providers send the other eight.

## Designs

| Design | Result |
| --- | --- |
| A chain through the three nodes | Not built. The quorum waits for two given nodes, so either one's pause stalls it. |
| The relay collects the acknowledgements | Not built. It takes four one-way hops and a second reply for the late third copy, and the relay could misreport a peer's fsync or incarnation, on which the check for lost pads rests. |
| The gateway sends the other replicas a header, the relay sends them the body, and each answers the gateway | Chosen. Three hops, and the quorum, inventory and low-space code see one reply per node, as before. The header costs 16 bytes per share. |

Letting peers send plain puts would have let one node alter all three copies, where fan-out masks a
forging node. So the header carries a GMAC tag under a one-time key that the relay never sees. SHA-256
would need no key; the two were not timed against each other.

A hedge sends only the body. A second whole put would have named a label twice at one node.

A listing waits for the earlier headers of its shard. Otherwise a target whose body is in flight
would look incomplete, and its extent would be closed.

## Counts

`hospital`:

| KB per operation | Disk | Sent by gateways | Sent by providers | Sent in all |
| --- | --- | --- | --- | --- |
| Fan-out | 14.2 | 13.9 | 4.5 | 18.4 |
| Forwarding | 14.2 | 5.2 | 13.4 | 18.6 |

Share bytes from gateways fall threefold, and all their bytes 2.7-fold. The machine was overloaded by
other work, and 46 puts were hedged in 453 rounds.

Fan-out stays the default: forwarding adds a hop and four messages to each put, and on one machine
saves nothing.

## Checks

All 19 fault scenarios and the small leakage suite pass with forwarding. `stripes.md` has the
leakage figures of both options.

In virtual time, with each node in turn paused for 500 ms, no request takes 100 ms. That test fails
without the hedge timer.

Removing the GMAC check failed no random seed, and at first not the directed test either. The
relay's own copy stays right, and a node that also forges reads becomes suspect and is no longer chosen
as relay. The test now forges only towards peers and then stops that node.

## Removal

Forwarding served 18 to 22% less than fan-out across machines, so it was deleted. Commit 6c01109 (release 0.1.0) is the
last release that has it, and the parent of the commit "Delete write forwarding" is the last commit. A put still ends with
the four bytes that counted its peers, now always zero, so gateways and provider nodes can be upgraded in either order.
