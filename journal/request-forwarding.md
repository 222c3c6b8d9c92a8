# Request forwarding and the memory of a gateway

## Problem

Any gateway accepts any request, so two thirds of them cross to another gateway. That hop has to be
cheap, must not let a 16 MiB body delay small ones, and has to tell a frozen peer (answer in 2 s)
from a large record (4 to 6 s for a 16 MiB store on a loaded machine).

## Choices

None of these was timed against its alternative; the reasons are arguments, not measurements.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Protocol | binary frames over mutual TLS | HTTP/2 proxying repeats header coding, the token hash and the id hash at the leader |
| Connections | one from each event loop to each peer | one per peer needs two thread hand-offs for each request |
| Batching | flush at once when idle, else at most every 0.5 ms | a flush per loop iteration sends about one request per system call at 3,000 requests/s per link |
| Large bodies | 64 KiB chunks that small messages overtake | a second connection cannot help fetches, whose size is unknown until the answer |
| Dead peers | heartbeats both ways, 11 silent intervals of 100 ms | a request timeout cannot suit both cases; heartbeats one way miss a one-way partition |
| Finding leaders | the heartbeats carry each leader's shards, term and problem | Raft's view knows neither whether the forwarding port is reachable nor why a leader refuses |
| Timeouts | one sweep a second per event loop | a timer per request |
| HTTP/2 | Netty's frame listener | a child channel and pipeline per stream |

## What was wrong at first

- **One body was charged twice.** A forwarded upload reserved memory for the request and again for
  the link's queue. With the pool full of uploads, each would have been received and then refused.
  Found by reading; the link now charges only responses.
- **One HTTP/2 connection could hold the whole small pool**: 4,096 streams of 64 KiB. Past a quarter
  of the pool, a connection now pays from the large one.
- **A stream's own "closed" flag was set too late.** Netty fails pending writes before it tells later
  listeners that the stream closed, so cancelling one download could close the whole connection.
  The code now asks the stream for its state.
- **Draining was not enough.** Only SIGTERM waited for running operations before a transfer. But the
  balancer also moves leadership back after a restart, which would turn running writes into 504s.
  The wait moved into every transfer. `DrainTest` uses a client without retries across both moves.
- **Ports stayed bound after `close`.** A restart in one process failed with "Address already in
  use". With a quiet period of zero, a Netty loop can end without closing its channels; 50 ms fixed it.

## Overload check

Three gateways with 512 MiB heaps, on a machine with a load average above 100, so no timing is
meaningful. Of 40 simultaneous 16 MiB uploads to one gateway, 7 were stored and 33 got 503, while 30
of 30 small stores succeeded. With 10,000 connections at 3,000 operations/s, all replaced at once,
the run had no error. Opening the first 10,000 on cold JVMs did take 13 s, and 768 attempts timed out
at the client. A profile of the HTTP threads was flat: the largest frame had 2.4% of the samples.
