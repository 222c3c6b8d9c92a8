# JIT warm-ups or the AOT cache

## Problem

Release 0.1.0 had three classes that only run code so that the JVM compiles it. Each rested on single runs,
and none had been compared with JDK 25's AOT cache (JEP 514 and 515), which holds linked classes and method profiles.

| Class | Event that it was written for |
| --- | --- |
| `LeaderWarmUp` | A follower that has never led [becomes leader](failover.md) under load. |
| `CipherWarmUp` | The first requests after a start |
| `PeerPathWarmUp` | A provider node's [first repair](repair.md) |

## Rule, fixed before the first run

The metric is the number of requests slower than 50 ms after the event. A warm-up stays only if its count is lower than
the cache's in each of three rounds. The cache ships only if it beats having neither in each round, by 20% at the median,
for an event that has no warm-up left, and if shipping it is simple.

## Method

Commit `f5ef5c0` with a switch for each warm-up, on an otherwise idle 32-vCPU machine (steal under 0.04 cores). Each run
had a new cluster: one shard of 60,000 records on three gateways, pinned to four cores each, and four nodes per provider,
pinned to one core each. One warm generator sent 3,300 `hospital` operations/s, open loop, with HTTP/2 and retries.
The variants alternated in rotating order. After 12 s of load, each run had three events:

1. **Failover**, 10 s: the leader gets SIGKILL.
2. **Start**, 10 s: all gateways are killed and restarted, and load resumes when they are ready. `LeaderWarmUp` is off
   in every variant, since it also runs the ciphers.
3. **Repair**, 15 s: one node of each provider gets SIGKILL, with `node_replacement_seconds = 2`.

The caches (61 MB for gateways, 43 MB for provider nodes) came from a training run of the same load, failover and repair,
which is their best case. Nodes ran with `-XX:AOTMode=on`, which refuses to start without a usable cache.

## Results

Requests over 50 ms, in the three rounds. No request failed, and no answer was wrong.

| Event | Requests | Warm-ups | AOT cache | Neither |
| --- | --- | --- | --- | --- |
| Failover | 33,000 | **3,658, 1,590, 1,584** | 4,763, 4,389, 6,029 | 6,640, 5,023, 5,845 |
| Start | 33,000 | 9,418, 6,751, 7,393 | 7,129, 4,910, 7,859 | 7,735, 6,751, 7,181 |
| Repair | 49,500 | 234, 216, 193 | **175, 158, 193** | 300, 244, 349 |

| Other measures | Warm-ups | AOT cache | Neither |
| --- | --- | --- | --- |
| Longest request after the failover, s | 0.97, 0.68, 0.54 | 1.36, 1.15, 1.39 | 1.44, 1.56, 1.38 |
| Restart of the three gateways, s | 8.0, 7.7, 7.7 | 6.7, 6.8, 7.8 | 8.7, 7.8, 8.4 |
| Compiler CPU of 12 provider nodes in the repair, s | 21.5, 21.6, 22.5 | 18.0, 17.6, 17.8 | 31.8, 29.7, 30.8 |

The failover row includes `CipherWarmUp`, so three more pairs ran with `LeaderWarmUp` alone: 2,162, 2,285 and 1,985
requests, against 3,951, 4,279 and 4,238 with the cache.

## Decision

- **`LeaderWarmUp` stays**, and with it `MemoryProviders`. It halves the slow requests of a failover. The cache holds
  no compiled code, so presumably a new leader still starts in the interpreter.
- **`CipherWarmUp` is deleted.** It beat neither alternative. The earlier gain, 286 ms for the first 1,000 pages, came from
  a loop over the ciphers alone. In every run of every variant, a stall of about a second followed 3 to 4 s after the
  start and decided the count. It was not traced; a change of leader is the guess.
- **`PeerPathWarmUp` is deleted**, because it lost to the cache. It did beat having neither, so this has a cost: at the
  median, 0.61% of the requests of a first repair take over 50 ms instead of 0.44%, and each node compiles 0.8 s longer.
- **The cache does not ship.** It meets the numeric rule for repair only, where it spares 125 of 49,500 requests, and it is
  not simple. A cache fits one JDK build, and the tarball contains no JDK. Each installation would therefore need a
  training run with a loaded cluster and a repair (80 s here), and another after each update of the JDK or the jars.

Not measured: shards under 50,000 records, for which `LeaderWarmUp` does not run; provider nodes closer to their CPU limit
(these used about a third of their core during the repair); and a network with delay.
