# Failover from a silent gateway

## Problem

When a gateway's machine was destroyed, 3 s of its traffic failed; the target is 2 s. A shard also changed its leader
without any fault, and requests waited 1.4 s when a restarted gateway took its shard back.

## Measurements

A local cluster at 3,000 operations/s with retries, on a machine with a load average near 40. SIGSTOP imitates the lost
machine. Each column is one run, and gives the longest request.

| Fault | Before | With the two detectors below |
| --- | --- | --- |
| A gateway stops for 5 s, three times | 5.2 s | 1.30 to 1.45 s |
| A gateway pauses for 0.6 s, four times | 4 elections; up to 5.9 s | No election; 0.6 to 1.1 s |
| A gateway is killed | 0.55 s | 0.64 s |
| The restarted gateway takes its shard back | 1.4 s | 1.3 s |

## Causes and changes

**The client.** The first guess was the election, but that took about a second. The client kept sending to the silent
gateway until a timeout. `GatewayMonitor` now probes after 0.2 s of silence, avoids the gateway after 0.4 s and moves
retried calls after 1.2 s. A shorter timeout would have failed large records. Without retries, the requests of the first
half second still fail.

**The election timeout.** Ratis fires after one to two timeouts, so 350 to 500 ms gave both a slow worst case and
elections after short pauses. Followers now report 0.8 s of silence to each other, and the one with the best log stands.
The Ratis timeout, 1.1 to 1.3 s, is the fallback. The cost is that a failed election takes longer to repeat.

**A deadlock of 5 s.** After two of the four pauses, the deposed leader hung. Ratis steps down while it holds the
division's monitor, and waits 5 s for appenders that want that monitor. The cause comes from the source and the
duration; no thread dump was taken. `FollowerAppender.stopAsync` no longer waits.

**A cold process.** In a loop by themselves, the ciphers took 286 ms for a process's first 1,000 pages, and 13 ms after
`CipherWarmUp`, which was [later deleted](warm-ups.md). Followers also keep their connections to the providers open.

## The successor's load

### What the full-size run showed

After the loss of a gateway, misses stalled for up to 6 s and 0.5 to 1% of all requests stayed refused. The machines'
counters showed two different causes.

- After the destroyed machine, two groups were left with one follower, the same one, and its steal time rose to 45 to 53%.
  Nearly all their requests took over 50 ms, even at a tenth of the load, while their provider writes were fast.
  Nothing below changes that; five replicas should.
- In two other failovers the successor's sending stayed at 150 to 180 MB/s, and up to 46% of its fetches took over a second,
  in one case still after 10 minutes. A backup checkpoint alone sent 56 MB/s.

### Reproduction

`FailoverFixture` ran one shard in virtual time: 1.9 million records, space factor 2, 3,300 fetches and stores a second
with the `hospital` keys, and a 4 ms round trip. The link has one queue in each direction. A warm shard sends about 80 MB/s
at a p99 of 20 ms. CPU time and the election are not modelled. Each cell is one run, and gives the p99 in ms and the
failed share, by seconds since the new leader started.

| Link, MB/s | Build | 0 to 2 | 2 to 5 | 5 to 15 | 15 to 30 |
| --- | --- | --- | --- | --- | --- |
| 160 | Before | 903 | 252 | 164 | 44 |
| | After | 174 | 41 | 37 | 34 |
| 110 | Before | 1,557 | 1,285 | 1,350 | 1,145 |
| | After | 629 | 883 | 170 | 49 |
| | Only the new refill | 1,169 | 9% | 17% | 8% |
| | After, without window and head drop | 483 | 572 | 58 | 48 |
| 90 | Before | 17% | 52% | 48% | 46% |
| | After | 960 | 4.9% | 0.9% | 70 |
| | After, without the deferred sweep | 4.7% | 22% | 9.2% | 2.4% |
| | After, without the paced checkpoint | 3.3% | 5.1% | 2.1% | 90 |
| | After, without the head drop | 956 | 4.4% | 6.3% | 1,090 |
| | After, without the window | 787 | 1.7% | 0.3% | 3.8% |

The "after" rows precede the last change to the refill's hedges, and the decoy reads of [unlinkability.md](unlinkability.md).

| Cause | Change |
| --- | --- |
| The refill sent 2,000 pages at once, before any read for a client. The hedge delay started at 6 ms, so each was read three times. | `PoolRefill` read 32 at a time ([now 64](moderate-load.md)) beside the clients' reads, and hedges after 200 ms. With a 15 MB/s inbound link, at most 12 of the first 30 requests succeeded; now all do, in 183 ms (1,021 with the usual hedge delay). |
| The sweep keeps pace with writes, so each extra miss of a cold cache cost sweep work too. | For two minutes a new leader lets it fall behind by 2% while 64 slots are in flight. This was the largest gain. |
| Each checkpoint, periodic ones included, took 56 MB/s of the link. | About 10 MB/s. Checkpoints then never finished if leaders changed often enough, so `CheckpointPacer` speeds up after unfinished ones. |
| 512 slots in flight queued for up to 0.7 s. Reads behind them exceeded the longest hedge delay, and were all tripled. | `WriteWindow` keeps 0.2 s in flight. |
| In a full queue each operation started just before its timeout. | `QueueDelayLimit` drops at the head. |

The last two only matter on a saturated link, and at 110 MB/s the run without them was better. With 3,000 small stores a
second on 40 MB/s, 125 succeeded without either, 425 with the window, 628 with the head drop and 1,560 with both.

Wrong guesses:

- The refill was the main suspect, but fixing it alone turned slow requests into failed ones.
- The first link model let reads overtake writes, and then the head drop showed no gain. It also had a bug: one
  superseding store, whose delay is short, ended the congestion, so no store was ever dropped.
- Loading the pad pool takes 40 to 100 ms of CPU time, and freezing the checkpoint 5 ms. Both stay.
- A cold cache does not cost 2.5 times as much for long. With the checkpoint, the shard sent twice its usual bytes for 2 s, 1.6 times
  until 15 s, and 1.4 times until 30 s.

### Standbys, and a cold JVM

With as many shards as gateways, some gateway must lead two after a loss. Gateways beyond the number of shards now join up
to six groups each and take over. A chain of transfers around the ring to one spare was rejected unbuilt, since each step
empties another cache. So were warm caches on followers: they count against the 5% of memory, and a standby has the
whole link, as in the 160 MB/s rows.

A standby, like a restarted gateway, has never run a leader's code. `LeaderWarmUp` runs 15,000 operations on a shard in
memory, once the process follows one with 50,000 records. A local cluster had 3 shards on 4 gateways, a 3 to 4.5 ms round
trip, 9,900 operations/s on 150-byte records, and no retries. Each cell is one run.

| Longest successful request | Without the warm-up | With it |
| --- | --- | --- |
| SIGSTOP of a leader | 2.8 s (1.2 million records) | 1.6 s (600,000) |
| The restarted gateway takes its shard back (600,000) | 2.3 s | 1.3 s |

With it, the p99 was as before within 5 s of the stop. No take-back failed a request. The stop failed 2,343: those sent
or forwarded to the silent gateway before it was noticed. The HTTP and storage transport code is still cold.

Routers now wait up to 6 s for a planned transfer, which the former leader announces in its heartbeats.

## Handing the shuffle pool over

Recently stored and recently read records are in retired pages, which a new leader may not read on demand. Their fetches
wait for the refill. A local cluster had three gateways, three nodes per provider, 300,000 records, a cache of 9 MiB, and
1,500 `hospital` operations/s with retries. The machine's load average was 150 to 250, so the refill was slow, and only
the differences mean much. No request failed.

In a first run the longest request took 6.2 s after SIGKILL of a leader, and 10.6 s at its return. A second run
alternated the handover on and off, twice each:

| Event | Longest request, without | With | Worst p99 of one second, without | With |
| --- | --- | --- | --- | --- |
| SIGTERM; a running gateway takes over | 13.0, 10.0 s | 3.1, 0.9 s | 7.1, 6.9 s | 0.8, 0.8 s |
| The restarted gateway takes its shard back | 11.8, 9.2 s | 4.7, 8.0 s | 8.2, 7.0 s | 3.5, 3.0 s |

| Option | Verdict |
| --- | --- |
| Send a read-only copy of the pool over the gateways' link, and refill as before | Built, but not merged; see below. It is found by version, like the cache, so a lost, late or stale copy only costs time. The refill reads the same pages as after a crash. |
| Put the copy into the new pool, and skip the refill | Not built. Durability and erasure would depend on the copy being complete. |
| The successor reads the window before the transfer | Not built. It needs a page reader on a follower, and the hottest records are overwritten meanwhile. |
| Send everything while operations are suspended | Not built. Clients would wait for the whole pool. A first pass runs while the leader serves, for up to 1 s, and a second sends the new entries, for up to 0.25 s. |

The target of no spike at the return is missed. What remains was not traced. The suspects:

- The restarted process runs cold code, which would explain the difference between the two rows.
- A page whose read was in flight or staggered is retired, but not yet in the pool. A fetch of its records waits for the
  refill, which would explain the few long requests in seconds with an ordinary p99.
- The cache is not sent.

A killed leader sends nothing, so that wait is unchanged.

The handover is not merged, because `DrainTest` failed in both runs with it, and passed in both without it, at a load
average of 130 to 215. Once a store was refused as overloaded, and once the load made no progress. The cause is unknown.

## Retry storms

One shard on a local cluster, 2 KiB stores over HTTP/2 in a closed loop, with all traffic through one 200 MB/s `tbf`
queue. Stores a second, one 10 s run each. The builds also differ in the first version of the changes above, and the
mechanisms were not timed apart.

| Clients | Before | After |
| --- | --- | --- |
| 1,500, none refused | 4,823 | 4,817 |
| 20,000 that repeat at once | 1,466 | 3,645 |
| 20,000 with the client's retries | 954 | 2,794 |

A small body is on the wire before any refusal can stop it, so the gateway delays refusals beyond 500 a second and thread,
and the client has a retry budget. Large bodies are refused from their headers, and the client cancels the upload; that was
tested but not timed. Goodput still falls by a quarter to two fifths.

`computeTag` takes about 0.7 µs for its two HMACs, against 280 µs of gateway CPU time per operation. One HMAC would need
a new tag format, so both stay.

## Two contended cores

The tests ran under `taskset` on two cores of a machine with a load average of 110 to 216.

| Test | Finding |
| --- | --- |
| `FaultSuiteTest` | isolated-leader hung because of the test's own proxy. It scanned `/proc` once per connection on the carriers of its virtual threads, so all proxies stalled, and each timeout opened another connection. One scan now serves all connections. The suite passed in 541 s. |
| `AvailabilityTest` | Passed in 250 s. The JIT compilers of its JVMs were the largest user of CPU time. |
| `DrainTest` | **Failed.** A gateway that had just started took 1.6 s to win the election of a transfer, and then lost the leadership again. A client without retries was refused, since routing gave up after 1.75 s. Routers now wait for a transfer. |
| 24 groups in one process | The stall of 90 s that was seen once did not recur in 16 starts and 32 failovers, which took 1.0 to 1.6 s. |

A new test of `recover` with five replicas, `--shard` and `--accept-damage` found that a refusal for one bundle left
the earlier bundles already changed. The command now reads every backup first.

## Refusals just after a planned transfer

On a busy machine, `DrainTest`'s stores without retries were refused as overloaded, about 2 s after a restarted gateway took
its shard back. By reading: they spend most of their 1.5 s while the cold leader starts, and time out when it already serves.
The transfer has then ended, so the router did not retry. It now does so once, for an attempt that began in a transfer and was held.

To reproduce it, 8 clients stored through another gateway while the new leader was stopped and resumed for 6 s. One run each:

| The leader runs for | 1/4 of the time | 1/6 | 1/8 | 1/11 | 1/15 |
| --- | --- | --- | --- | --- | --- |
| Failed stores before | 0 | 0 | 8 overloaded | 0 | 0 |
| After | 0 | 0 | 0 | 0 | 2 unknown, not traced |

That is weak evidence, since the window is narrow. Pinning only the shard's thread to a busy core had no effect in 24 runs,
probably through a mistake in the script. Restarting the timeout when the leader begins to serve was not built: a request could
then outlast the client's 10 s.

## Partial partitions

Three faults refused requests for as long as they lasted, although enough of the cluster was connected. The limit was set
before the first run: at most 1% of the calls that start 3 to 8 s after the fault may fail. 24 closed-loop clients without
retries, one run each, on a machine with a load average of 70 to 90.

| Fault | Before: failed calls after 3 s | After |
| --- | --- | --- |
| A gateway loses one provider | 970 of 2,282 | None. 21 calls failed in all, and the last ended 1.25 s after the cut. |
| Two gateways lose each other | 36 of 950; each held its client for 1.75 s | None. Two writes in flight ended as unknown after 1.1 s. |
| Two of four gateways are killed (the shards that kept a majority) | 206 of 222 | Within the limit |

The rejected options below were not built.

**A leader that is cut off from a provider.** The leader knows that it refuses, but not whether a follower would do
better, since followers probed every 10 s and ignored the answer. Each gateway now probes one replica set of each provider five
times a second (`ProviderMonitor`), and reports a `ProviderAccess` to its peers.

| Option | Verdict |
| --- | --- |
| Step down and let an election decide | In a provider's outage the leaders rotate for ever, and each change empties a cache. |
| Hand over to any peer that reports "reachable" | Gateways notice the start and the end of an outage at different times, so each outage would move shards twice. |
| Three states: a peer is unstable after 0.7 s of silence and for 3 s afterwards, and a leader is cut off after 1.4 s | Chosen. No term changed in an outage of all gateways. |
| Send the provider traffic through a peer | Doubles that peer's load, and hides the fault from the leader's latency estimates. |

The preferred leader gets its shard back only 20 s after it was last seen cut off alone. Without that, a link that fails
every 10 s would cost 1.4 s of refusals each time. A link with a longer period still does.

The preferred leader at first only had to be no worse off than the current one. Two cut-off gateways meet that, so a
restarted gateway got its shard back during a provider's outage. It must now reach every provider.

**A broken link between gateways.** Raft is unaffected: the third member refuses the pre-votes. Only forwarding failed.
Moving both shards to the third gateway would triple its load, and does not help a gateway outside the group. So the
third gateway relays. To put every gateway's leaders in every heartbeat would grow with the square of the cluster, so a gateway
lists the peers that it lacks in its own heartbeats, and gets only their claims. A relay stops offering a peer after 0.4 s
of silence: otherwise writes for a frozen leader would turn from refused into unknown.

**Half of the gateways down.** A gateway needed pulls from a majority to trust its credentials. But a change is on a majority, so half
of the gateways, rounded up, is enough to see it. Half of a new membership need not overlap a majority of the old one
(a revocation on two of three, then a fourth gateway), so a start and a new membership still need a majority once. With more
than half down, every gateway refuses, also for a shard that has its Raft majority. That cannot change while the missing
gateways may be alive, and acknowledge a revocation among themselves.

**Readiness** required every shard, so one shard's outage or transfer failed it everywhere at once. It now requires one
shard. The list of problems moved into the body of the 200, where `cluster start` waits for it to be empty.

**A status that throws.** The next poll was scheduled in a dependent stage of the status future, so one exception ended the
polling silently. To halt would follow the rule for bugs, but a status changes no state, and the same bug would halt each
successor. The poll logs, marks the shard as a problem and goes on.

## A shard of full size

With the larger pool, the window of 3.75 million records has about 920,000 pages, or 11 GB of shares.

### Each remedy alone

`ScaledShard` ran that shard in virtual time at 6,560 `hospital` operations/s, with a second replica and a link added for the
experiment. The link charged 3,072 bytes a share, with one queue in each direction, a 3 ms round trip and twice the rate outbound. CPU time and the
election are not modelled. Each row is one run, and gives the p99 in ms of the answered requests and the refused share, by seconds since
the takeover. Without a fault the p99 is 26 ms at 230 MB/s, and 44 to 52 ms at 110 MB/s.

| Inbound MB/s | Remedy | 1 to 3 | 3 to 10 | 10 to 30 | 30 to 60 | Pool restored |
| --- | --- | --- | --- | --- | --- | --- |
| 230 | None: one chunk, so one random order | 1,537 | 5,163 | 15,404 | 41,569 | about 55 s |
| | Newest first | 1,529; 11.8% | 1,554; 6.2% | 143; 1.6% | 140; 0.09% | about 63 s; last refusal at 50 s |
| | Copy as a cache, whole refill at full speed | 141 | 140 | 140 | 139 | about 55 s |
| | Copy adopted | 29 | 28 | 27 | | 2 s |
| 110 | Newest first | 1,221; 15.3% | 1,245; 9.9% | 220; 4.5% | 219; 1.2% | about 150 s; last refusal at 138 s |
| | Copy as a cache, 64 pages in flight | 38 | 39 | 37 | 39 | about 220 s |
| | Copy adopted | 62 | 47 | 49 | | 2 s |

The "adopted" cells are the worst of shorter intervals, and precede the adoption's limit of a tenth of the thread.

A paced refill behind a copy that is only a cache does hold the p99, and at 110 MB/s it beats adoption, because the sweep waits for it.
Adoption was chosen for the rest: for those 220 s no next successor can be warm, so a rolling restart meets a cold one; the window grew to 1.7 million pages and
the pool from 134,000 entries to 231,000; and no extent was released. The cache-only rows came from clearing the covered slot in the experiment.

The risk of adoption is that durability could depend on the copy. It does not: an entry stays live in its page until its relocation commits, each
adopted page is checked against the directory's count, and a mismatch restarts the epoch without the copy. To skip the chunks whose live entries
happen to be present would have been simpler, but would tell a provider that withholds one page whether it was live. So the leader sends a position
that depends only on which reads have ended.

A cold start misses "no refusal after 90 s" at 110 MB/s: 0.01% were refused from 90 to 120 s.

### Repeated cold changes

`ColdRefillTest` changes the leader every 4.3 s, where a refill takes about 10 s. The longest delay is 22,500 pages, and the limit was set at 33,750.

| Build | Window after 35 leaders |
| --- | --- |
| Overdue chunks take every second turn | 75,167 and growing |
| Also: no new delay for overdue entries, and every turn from a quarter above the longest delay | 38,319 |
| Also: the sweep waits for the refill | Always below the limit |

### The pause of a planned transfer

On separate machines the first version paused for 1.4 s at full size, and a gateway that had never led was then overloaded for 3 s. The adoption was
the first suspect, but it begins only when the leader serves.

| Cause | Change |
| --- | --- |
| The leader compared every listed copy with the directory before it served. A takeover with 2,232 extents took 0.55 s of CPU time, mostly in tasks too short to sample; by reading, these are its slices. | `ListingScreen`; the comparison follows while flushes wait |
| Copying the window took 8 to 77 ms | A frozen view of its blocks |
| The transfer waited up to 0.7 s for one large record | Unproposed operations start again after 40 ms |
| Even one chunk of refill queues 125 ms on a slow link, and a first store needs several round trips | The old leader ends its reads, so none is left |
| The warm-up used three copies, and its own scheduler and metrics classes. Code compiled for those is presumably discarded at the first real request; that was not traced. | Stripes and the production classes, and twice the operations |

These were not timed apart. On a loaded development machine, the longest request at a gateway's return was 0.49 to 0.69 s in six returns
with 250,000 records, before the screen and the longer warm-up. Afterwards it was 0.25 s in one return with 700,000, at a lower machine load. The HTTP, transport and Raft leader code
is still cold after a restart.

Two sources of errors were in the client. After a pause of over 5 s a gateway refuses until it has pulled the credentials, but its probe answered 200 and drew
traffic back. And a request that met a stopping gateway's closed port failed without ever being sent.

### Where the remaining pause goes

Stores still waited up to 0.7 s on separate machines. A scratch build logged each step of eight transfers, with 0.7 and 1 million records, pages of 512 bytes
and 4,000 operations/s. The machine's load average was near 100, so only the proportions mean much. A run at full size on another machine timed out.

| Step | Waits for | ms |
| --- | --- | --- |
| The old leader ends its operations and its stream | 2 to 4 round trips | 13-106 |
| Election, up to the first commit | 3 round trips and about 7 fsyncs in series | 126-284 |
| The epoch's first entry, the copy index and the listings | 2 round trips, and 34-93 ms of the shard thread | 104-381 |
| Log extents are opened and their pads written | 2 round trips, behind the backlog of fetches | 116-506 |
| The first log batch commits | 2 round trips | 28-208 |

No step dominates. Fetches resume after the third, so only stores wait for the last two. In virtual time with pages of 3,072 bytes, a new leader
sends 19 MB of pads and backup before its first log batch, and stores wait 45-56, 107-192 and 232-287 ms on links of 1,000, 250 and 150 MB/s.

The election also opened three connections in turn, which cost six more round trips. `SpareConnections` removes those, and the table
includes it. A test shows the count; the gain was not timed, and 500 ms is not shown. The next step would be to hand the ready log extents to the successor.

In one of these runs, requests waited for up to 17 s and 542 were refused, after a gateway's return. Its logs were lost, and the other run had no such period.

### A slow gateway

The signal is the least probe round trip of 10 s. A median would also rise on a leader that is merely saturated, and move
its shard around the group. So this catches a degraded link, and not a host that loses half of its CPU time. It has run only in tests.

### `FailoverTest` at 4,608 bytes

Three goodput cases failed (1,771, 996 and 1,601 a second). The fixture stored 512-byte pages and charged 4,608, so the backup had 5 to 16 times too many pages.
With real pages they give 2,601, 1,125 and 1,821, against the unchanged limits of 1,800, 1,000 and 1,800.

The two cases with a 3 s limit first passed by luck. The window varies from 1,400 to 2,700 pages from second to second, and 2,481 took 3.8 s. Its
oldest part is nearly dead, so a small shard's first chunk now ends at three quarters of the longest delay. A record beyond that can still wait longer.
