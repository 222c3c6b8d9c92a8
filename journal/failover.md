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
`CipherWarmUp`. Followers also keep their connections to the providers open. The take-back was not measured again.

## Still missed

On separate machines with full-size shards, fetches that missed the cache stalled for up to 6 s after the loss of a
gateway, and stores for 2 to 3 s. The new leader's pool refill and its backup checkpoint share one link; neither was
isolated as the cause.

## Two contended cores

The tests ran under `taskset` on two cores of a machine with a load average of 110 to 216.

| Test | Finding |
| --- | --- |
| `FaultSuiteTest` | isolated-leader hung because of the test's own proxy. It scanned `/proc` once per connection on the carriers of its virtual threads, so all proxies stalled, and each timeout opened another connection. One scan now serves all connections. The suite passed in 541 s. |
| `AvailabilityTest` | Passed in 250 s. The JIT compilers of its JVMs were the largest user of CPU time. |
| `DrainTest` | **Failed.** A gateway that had just started took 1.6 s to win the election of a transfer, and then lost the leadership again. A client without retries was refused, since routing gives up after 1.75 s. Not fixed. |
| 24 groups in one process | The stall of 90 s that was seen once did not recur in 16 starts and 32 failovers, which took 1.0 to 1.6 s. |

A new test of `recover` with five replicas, `--shard` and `--accept-damage` found that a refusal for one bundle left
the earlier bundles already changed. The command now reads every backup first.
