# L2: a delayed write applied after its key was forgotten

## Found by

A model that wrote none of the code, testing the HTTP path.

## Symptom

A gateway or client that resumed after a pause of 7 minutes applied its old stores again. Newer versions were lost, and deleted records returned.

## Cause

Nothing bounded the age of a keyed write, and the directory forgot its key after 300 to 400 s.

## Fix

- Gateways share a `ClusterClock`: monotonic time, raised to the latest value in a peer's heartbeat, under a random id. It reads no wall clock.
- A keyed write has a start time on that clock. The Java client and the examples send one for all attempts; otherwise the gateway takes the
  earliest time at which the request can have reached its socket. Routers and the leader, just before the proposal, accept it only from 30 s before that time to 240 s after.
  The window's width does not depend on the client's clock.
- One log entry advances the directory's clock by at most 10 s, so a pause after the last check expires no key.
- A caller may repeat a key after 5 minutes, with a new start time. The directory therefore keeps expired keys for another 270 s. They decide no
  command, so replicas of 0.3.0 apply the log alike; the leader answers such a repetition without a proposal.

Limits: a request without `Vadelma-Start-Time` that waits in its client or a proxy looks new. Gateways of 0.3.0 check nothing. A leader whose clock stood still
needs one heartbeat from another gateway to catch up.

## Test

`RequestIdentityTest`, `ClusterClockTest`, `WriteDeadlineTest`, `WriteEncodingTest`.
`RequestIdentityTest.keyedWriteWithoutAStartTimeIsNotAppliedAfterItsKeyIsForgotten` shows the open part, and is expected to fail.

## Cost

A client's first write needs one more request. A keyed write must reach the log within 4 minutes. After all gateways were down at once, a write with an unknown attempt
stays unknown. Keys take memory and snapshot space for 570 to 670 s, not 300 to 400 s. Gateway links have a negotiated `CLOCK` frame and an optional last field in writes. Speed: not measured.

## Attempts that failed

None was built. An expiry by wall clocks was rejected, because a clock that is set back would admit an old write.

For a write without `Vadelma-Start-Time`, no fix keeps the API of 0.3.0. A copy that was delayed before it reached a gateway has the same bytes as a new
request, so a gateway can refuse it only in one of these ways:

- Require the header. That refuses every keyed write of the 0.3.0 client, of its examples and of FHIR clients. Programs would drop the key, and lose its protection for ordinary retries too.
- Never forget a key. The directory is in memory, so it would grow with every write and not with the records. Any finite retention only moves the limit.
- Bound the age by the TLS connection. That covers a paused client with an open connection, but not one that reconnects, and no proxy.
