# Shards of full size on separate machines

[docs/scaling.md](../docs/scaling.md) has the machines and the final figures. Pairs are the fetch / store p99 in ms. Steal time
moved a p99 by 30 ms within minutes, which is more than most changes did, so single runs here establish no gain.

## One shard at 13,125/s

| Build | Round trip, ms | Result | Shard thread | Longest task, ms |
| --- | --- | --- | --- | --- |
| 0ff9ab8, 45 s, before any fault | 5-7 | 77 / 91 | | |
| 8d4a2bc: no scans, new pool and cache | 5-7 | 42 / 54 | 69% | 22 |
| The same with huge pages for ZGC, 35 s | 5-7 | 36 / 46 | 60% | 27 |
| 61469c9 with G1 and huge pages, 80 s | 5-7 | 50 / 64 | 64% | 10 |
| fcd44d8, 40 s | 5-7 | 53 / 67 | 60% | 16 |
| fcd44d8, 45 s, sweep idle | 2 | 28 / 36 | 57% | 23 |
| d86adef, the published runs | 4 | 55 / 64, 45 / 57, 36 / 43 | 60% | 9 |

- The round trip was first set to 3 ms, which measured 5 to 7 under load. It was lowered, after those results, to measure 4.
- Huge pages for ZGC need a kernel setting, so they are not a default. G1 paused for 8 ms every 0.7 s.
- Opening pages on the transport's threads removed 7% of the thread's samples. Tasks of 20 to 30 ms came from trimming the window.
- Schedules were switched every 4 s within one run. The mean p99 of a second was 56 as released; 54 with four uncommitted log entries
  every 3 ms; 50 with the round delay also capped at 8 ms; and 50 with flushes of 64 slots on top. The four entries and the cap were kept.
- The thread's profile is now flat and dominated by cache misses. A slow store spends 11 ms on its commit, 8 at providers, 4 waiting
  for its batch and 2 for the thread. The two published runs that miss 50 ms swept 2,700 and 2,100 pages/s, and the third 1,400.
- The repair and restart rows are from b3de48e, an earlier state of 400f949.

## Sixteen shards

Gateways ran 722be6e and providers 400f949. Two gateway and two provider machines failed by themselves. Two of the four
read-backs ended in the provider's outage and were repeated. 15,476 records had several valid versions, after overlapping writes or unknown outcomes.

Not traced: periods of 10 to 60 s with a p99 of 700 ms and refusals, the waits of 13 s that began 45 s after the provider machines
were destroyed, and one task of 406 ms at a takeover. Some gateways had 0.6 to 0.75 cores of steal time, and one node's puts went unanswered.
Pauses, packet loss, distant providers and partial partitions were not run.
