# The CPU time and latency of the HTTP threads

## Problem

The HTTP threads took 4.6 cores at 66,000 operations/s from a plain client, nearly half of the budget of 150 µs per
operation, and HTTP added about 2 ms to each request.

## Method

Three real front ends in one process, each with an in-memory shard that answers once every 2 ms. `bench --no-routing
--connections 600 --rate 30000`, so two thirds of the requests are forwarded. CPU time and wake-ups are from `/proc`, system
calls from `perf stat` and profiles from async-profiler.

The 32-core machine had a load average of 38 to 66, so **times only rank the options**. Waiting for a core also batches requests,
which lowers the counts. Left out: three runs that collapsed, and a series at load averages of 69 to 228.

## Where the time went

With four threads that poll once a millisecond:

| Part | Share of the HTTP threads |
| --- | --- |
| `send`, which on loopback includes the receiver's TCP stack and its wake-up | 27% |
| Sleeping and `epoll_wait` | 13% |
| TLS | 12% |
| `recv` | 7% |
| Waking the shard's thread | 6% |
| Decoding and encoding HTTP | 5% |
| Token hash; id hashes; audit event and metrics | 1.5%; 1.2%; 1.3% |

The guess that TLS, HTTP parsing and the audit log matter most was wrong: half of the time is in the kernel. A request
needs one `recv` and one `send`, but took about five system calls. The others are a fixed cost of each poll of each thread: a sleep, a
hand-off to the shard, and a read and a write on each of its four forwarding sockets. The audit thread took about 1 µs per
operation, and no response waits for it.

The added latency is mostly the pacing. A forwarded request waits for four polls, half an interval each.

## Options

Per operation, for the HTTP threads. "Advance" lets a task from another thread end the sleep early.

| Threads, interval | Runs | CPU µs | Wake-ups | System calls | Fetch p50 ms |
| --- | --- | --- | --- | --- | --- |
| *A process for each row* | | | | | |
| 4, 1 ms | 1 | 82 | 0.36 | 4.9 | 4.9 |
| 4, 1 ms, with the profiler on | 2 | 109, 157 | 0.36–0.40 | 4.9–5.1 | 3.7–4.5 |
| 2, 1 ms | 2 | 65–74 | 0.19–0.20 | 3.8–3.9 | 4.1–4.3 |
| 2, 1 ms, advance | 2 | 73–74 | 0.18–0.19 | 3.8 | 3.9–4.2 |
| 2, 1 ms, transparent huge pages | 2 | 72–74 | 0.20 | 3.8 | 4.1–4.2 |
| *Alternating in one process* | | | | | |
| 2, 1 ms | 3 | 75–80 | 0.15–0.17 | 3.4–3.6 | 5.1–6.0 |
| 2, 1 ms, advance | 3 | 79–83 | 0.15–0.19 | 3.4–3.6 | 4.3–6.2 |
| 2, 0.5 ms | 3 | 77–83 | 0.18–0.28 | 3.5–4.3 | 3.8–5.7 |
| **2, 0.5 ms, advance** | 3 | 81–92 | 0.24–0.30 | 4.1–4.4 | 3.3–4.5 |
| 2, no pacing | 3 | 88–106 | 0.34–0.57 | 3.9–4.9 | 2.6–4.6 |

The default spends most of what two threads save on a shorter interval. The measured "advance" could bring a poll forward by
two intervals, and the committed one by one.

| Commit | Change | Evidence by itself |
| --- | --- | --- |
| a0e1d2d | Two other threads run the public-key operations of handshakes | They were 39% of the HTTP threads' samples in a reconnect storm. Not timed afterwards. |
| b22b9e6 | Two HTTP threads | See above. Saturation was not measured. |
| 1c7eaa0 | Reads of at least 16 KiB | Without it, `recv` calls exceed `send` calls by 0.05 to 0.16 per operation. With it they did not, in two overloaded runs. |
| 896f043 | One SHA-256 instance for each thread | The lookup was 0.8% of the samples. |
| e7560ab | Advance | Within the noise; the arithmetic gives half an interval. |
| 6dfe4f3 | 0.5 ms | See above. |

## Not built

- **One forwarding socket for both directions** would halve those system calls, which are 0.9 to 1.1 per operation here. It must pair the
  event loops of two gateways, whose thread counts may differ. This is the largest remaining cause.
- **Pacing the shard's thread** would remove the wake-ups of it, at the price of a fifth poll.
- **Caching the parsed certificate** for handshakes: its callback was only 3.5% of a storm.
- **io_uring** saves the entry into the kernel, but the time is in the TCP stack. [It was within the noise](throughput.md).
