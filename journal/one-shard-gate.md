# One full shard against release 0.4.0

The oblivious engine must saturate at 0.9 times the rate of release 0.4.0 (541274e7) or more, with a p99 that is no worse, by the medians of interleaved windows. **All three comparisons meet that.** [The last](#with-the-default-settings) had the default settings and no patch.
[read-thread.md](read-thread.md) has the changes that preceded them. Pairs are fetch / store, and times are ms.

## Method

Each engine held 3.75 million records, on the same 31 shared virtual machines with 74 cores: three gateways and a generator of 8 cores, three workers of 4, six nodes of 2 cores at the closing provider, and 18 of one core (4+2).
Release 0.4.0 cannot use workers. Traffic crosses a user-space tunnel, and processors differ by up to a factor of 2. The load is `hospital` over HTTP/2, with full pads and a `dummy_ratio` of 1.5, which was the default then.

Saturated windows had 1,024 clients for 15 s, after 12 to 15 s of warm-up. Windows at 13,125/s had 20 s, after 18 to 20. That is shorter than the benchmark's 120 s, and each began with a new working set, so hit rates were 0.70 to 0.76.
The sweep of 0.4.0 ran in every window. The new engine's jobs ran at their scheduled rate, but it had not completed a pad cycle. The idle engine's processes kept running, and its scrubbers read the disks.

No window was dropped, no request in them failed, and no answer was wrong. Brackets give the cores that the hypervisor withheld from the leader (*steal*).

## With the default settings

The build is 0d568fa6, with a `dummy_ratio` of 2.5, on other machines of the same sizes. Its generator drove both engines. Each window had 15 s of warm-up, and the engines took turns to go first. The floor was 40 ms.

| Window | Saturated, oblivious | Saturated, 0.4.0 | p99 at 13,125/s, oblivious | p99, 0.4.0 |
| --- | --- | --- | --- | --- |
| 1 | 22,644 (1.6) | 19,176 (1.6) | 56 / 63 (0.9) | 77 / 106 (1.3) |
| 2 | 23,078 (1.1) | 19,175 (1.2) | 71 / 61 (0.6) | 127 / 147 (1.1) |
| 3 | 21,648 (1.0) | 26,588 (0.3) | 54 / 54 (0.5) | 67 / 72 (0.4) |
| 4 | 18,420 (3.4, then 0.1) | 21,093 (1.0) | 118 / 115 (0.5) | 79 / 88 (0.6) |
| 5 | 24,952 (0.0) | 9,249 (4.0) | 191 / 202 (1.8) | 175 / 193 (1.3) |
| **Median** | **22,644** | **19,176** | **71 / 63** | **79 / 106** |

The new engine lost two pairs of each kind, so the margin is within the hosts' noise. In its fourth saturated window it moved to a quieter gateway, and stayed there. The first three pairs, with both leaders on one machine, give the same saturated medians, and 56 / 61 against 77 / 106.
Unlike in the other comparisons, **the sweep of 0.4.0 ran only in its last window,** which favors it. The new engine began five small repairs during the windows. No request in them failed, and a read-back of 100,000 records from each passed.

## With both leaders on one machine

The build is c7159859 with the commits that became 881232d8 to 468ad569 and 43b66fa4, and one that was not kept: reusing the segment file that was written last.
A patch that is not committed kept the shard from moving off a slow gateway, which 0.4.0 cannot do either. A bare gateway that waits for 5 of 6 nodes had a p99 of 36 ms just before: the *floor*.

| Window | Saturated, oblivious | Saturated, 0.4.0 | p99 at 13,125/s, oblivious | p99, 0.4.0 |
| --- | --- | --- | --- | --- |
| 1 | 19,317 (0.7) | 19,365 (0.6) | 94 / 87 (1.5) | 206 / 280 (2.1) |
| 2 | 23,917 (0.6) | 17,057 (1.1) | 76 / 65 (1.4) | 111 / 110 (0.9) |
| 3 | 24,694 (0.7) | 19,547 (0.6) | 60 / 59 (1.1) | 88 / 110 (1.0) |
| 4 | 23,281 (0.6) | 22,065 (0.1) | 104 / 102 (1.3) | 101 / 115 (0.9) |
| 5 | 20,020 (0.7) | 12,988 (2.0) | 54 / 51 (0.7) | 83 / 98 (1.1) |
| **Median** | **23,281** (0.7) | **19,365** (0.6) | **76 / 65** (1.3) | **101 / 110** (1.0) |

In the fourth pair at 13,125/s the generator sent 19 and 25 ms late at its p99. Deletes had a median p99 of 130 ms, and 253 with 0.4.0. That host was never quiet, and no window met 50 ms.

## The first comparison

It ran earlier on the same machines, with 871ed35c, the read thread, the scrubber's prefetch and a probe hedge of 15 ms. **It is confounded:** the new engine had moved its shard to a quieter gateway, so it was repeated.

| Window | Saturated, oblivious | Saturated, 0.4.0 | p99 at 13,125/s, oblivious | p99, 0.4.0 |
| --- | --- | --- | --- | --- |
| 1 | 27,027 (0.1) | 20,609 (0.3) | 59 / 58 (0.2) | 76 / 100 (0.3) |
| 2 | 20,354 (0.8) | 11,715 (2.5) | 61 / 54 (0.5) | 63 / 89 (0.1) |
| 3 | 21,795 (0.2) | 19,055 (0.7) | 66 / 55 (0.5) | 67 / 79 (0.7) |
| 4 | 22,952 (0.2) | 16,674 (1.1) | 50 / 50 (0.4) | 108 / 149 (1.4) |
| 5 | 23,875 (0.5) | 19,753 (0.6) | 42 / 40 (0.1) | 76 / 97 (1.2) |
| Median | 22,952 (0.2) | 19,055 (0.7) | 59 / 54 (0.4) | 76 / 97 (0.7) |

Two earlier windows of 30 s, outside the comparison, are worse. In one the leadership returned to a gateway that had not compiled its code, and 2,760 requests failed. The other gave 76 / 71.

## Where the time goes

This is the fifth pair at 13,125/s of the first table.

| | Oblivious | 0.4.0 |
| --- | --- | --- |
| Median | 20 / 27 | 38 / 54 |
| Leader: % of its cores in the product, the tunnel and kernel, steal | 29, 18, 8 | 34, 17, 14 |
| Leader: KB per operation out / in | 5.9 / 5.6 | 17.8 / 5.4 |
| CPU µs per operation: leader, workers, nodes | 287, 251, 682 | 321, none, 514 |
| Nodes' disk writes, KB per operation | 28 | 15 |
| A fetch waits for the thread, its round, providers, the commit | 1.5, 1.0, 5.6, 7.5 | 3.0, 1.1, 6.0, 14.3 |
| A store | 1.5, 3.2, 9.3, 7.0 | 3.0, 5.2, 15.7, 15.7 |

CPU time is the whole machine's, with its tunnel and the idle engine. The new engine is probably faster because its leader's tunnel carries half the bytes, which shortens every round trip. **In all it uses half as much CPU time again.**
It also took 11,400 reading steps a second in this window, where the model has 8,100. Its working set was cold, which sizes the rounds.

## Faults

One run each, with the build of the first table, after 0.4.0 had been stopped. A read-back of 150,000 records then passed.

| Fault | Result | Target |
| --- | --- | --- |
| The leader is killed at 13,125/s; clients retry | No error. Answers resumed after 1.0 s, and the refill took 0.24 s. Stores waited up to 1.7 s, and **fetches up to 2.9 s.** The p99 was normal after 5 s. | 2 s: missed |
| The leadership returns to that gateway, at 13,125/s without retries | No error. No answer for 0.6 s, and waits of up to 1.3 s. | |
| All processes are killed and started, at 6,560/s | Gateways listened after 7 to 10 s. First answers came after 41 s, and **the last refusal after 55 s.** The refill took 13.5 s, for 4,981 rounds and 139 log extents. | 30 s: missed |
| One node of each provider is emptied, at 6,560/s without retries | No error, and 73 / 81 over the six minutes that it ran. **1,452 of 2,270 extents then remained,** and one was replaced each second, which gives about 30 minutes. | 10 minutes: missed |

The restart loaded a checkpoint of 401 MB and replayed 100 MB of log. That predates b3689a66, which limits the log. Page caches survived it.

A repair runs one job at a time, at the rate of the scheduled jobs, in turn with them. Each emptied pad node received 3 MB/s while workers and nodes were 17 to 26% busy.
To rewrite the shard's 90 GB in 10 minutes it would need 150 MB/s before parity, which takes two or three jobs at once. That was not built.
