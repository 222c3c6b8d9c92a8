# Where the time goes in one full shard of the oblivious engine, on separate machines

[workers.md](workers.md) has the question. [one-shard-gate.md](one-shard-gate.md) has a later run, and [read-thread.md](read-thread.md) corrects the fourth cost below. Pairs are fetch / store, and times are ms.

## Method

One shard held 3.75 million records with full pads and default settings, on 31 shared virtual machines with 70 cores: three gateways of 8 cores, three workers and a generator of 4,
six nodes of 2 cores at the closing provider, and 18 of one core (4+2). Their traffic crosses a user-space tunnel, and their processors differ by up to a factor of 2.
The build is that of the commit "Run jobs on workers, or on a gateway with spare capacity", 1fba12a9. A patch that is not committed let the leader switch between the three places for jobs. It predates the comparison of gateways, which moves a shard off a slow one.
Release 0.4.0 (541274e7) held the same records on the same machines, and its windows alternated with the others.

The load is `hospital` over HTTP/2, with a hit rate of 0.69 to 0.78. **Neither engine was in steady state:** a pad cycle takes 30 minutes, and 0.4.0 failed the generator's test for it.
Both shared the nodes' page cache. The floor of these machines was not measured. No answer was wrong, and a final read-back of 100,000 records passed.

The hypervisor withheld (*steal*) up to 3.1 cores from the leader, which decides more than the design does. So each cell is one window, with the leader's steal in brackets.

## Latency at 13,125/s

Windows are 20 s, after 10 s of warm-up, or 22 for 0.4.0. No request failed. A window marked † was the first after a pause, with a new working set. One marked ‡ spent its last quarter with the jobs in another place.

| Jobs run on | p50 | p99 |
| --- | --- | --- |
| Workers, steal under 0.4 | 14 / 19; 17 / 23 ‡; 23 / 28 †; 24 / 30 † | 51 / 41 (0.1); 59 / 53 (0.1); 74 / 54 (0.0); 94 / 78 (0.4) |
| Workers, more steal | 40 / 49; 43 / 50 † | 196 / 116 (2.1); 385 / 149 (1.9) |
| The other two gateways | 15 / 21 ‡; 18 / 24; 42 / 52 | 64 / 62 (0.1); 57 / 46 (0.4); 162 / 162 (2.1) |
| The leader | 23 / 32; 29 / 38; 62 / 74 | 90 / 83 (0.4); 102 / 98 (0.7); 257 / 213 (1.8) |
| Release 0.4.0 | 15 / 21; 19 / 26; 55 / 75 | 43 / 46 (0.1); 75 / 99 (0.7); 153 / 186 (1.6) |

| Per operation, in those windows | Leader, KB out / in | Leader, CPU µs | Nodes, CPU µs | Workers, CPU µs |
| --- | --- | --- | --- | --- |
| Workers | 5.7–7.1 / 5.1–8.3 | 237–283 | 593–738 | 145–236 |
| The other gateways, without ‡ | 6.0–6.1 / 4.3–6.2 | 243–265 | 602–690 | |
| The leader | 20–24 / 9–11 | 295–339 | 525–598 | |
| Release 0.4.0 | 17–21 / 4–7 | 307–332 | 487–596 | |

CPU time is the whole machine's, with its tunnel. The third window of 0.4.0 overlapped a repair of the other engine, so it has some of that one's bytes.

## Saturation

1,024 clients, for 10 s after 10 to 12 of warm-up. Those marked § ran during a repair.

| Jobs run on | Operations/s |
| --- | --- |
| Workers | 21,098 (0.1); 15,105 (2.4); 15,868 § (1.8) |
| The other two gateways | 23,202 (0.1); 13,643 (2.9); 11,270 § (2.0) |
| The leader | 16,451 (0.4); 7,535 (3.1); 8,825 § (1.9) |
| Release 0.4.0 | 19,761 (1.5); 12,239 (2.9); 16,845 (1.1) |

Loading took 378 s with workers, at 9,923 records/s, and no attempt failed. 0.4.0 loaded 13,603 a second.

**Jobs off the leader remove two thirds of its bytes,** and idle gateways serve as well as workers. On a quiet host the p99 is then near that of 0.4.0. No window of the new engine met 50 ms for both fetches and stores.

## The time table

This is the best window with workers: 51 / 41. The limit is the floor that [was measured earlier](time-table-0.4.0.md) on such machines, a p99 of about 48 ms.
For the rate it is calculated: the leader's tunnel receives 530 MB/s, which is 91,000 operations/s at 5.8 KB. The shard reached a quarter of that.

| % of the cores | The product | The tunnel and the kernel | Waiting for the disk | Steal | Idle |
| --- | --- | --- | --- | --- | --- |
| Leader | 26 | 18 | 1 | 1 | 54 |
| Workers | 9 | 11 | 0 | 3 | 77 |
| Nodes of the closing provider | 12 | 13 | 1 | 2 | 71 |
| Other nodes | 16 | 16 | 2 | 6 | 60 |

| Mean wait at the leader | For the thread | For its round | For providers | For the commit |
| --- | --- | --- | --- | --- |
| All fetches | 1.4 | 0.9 | 4.9 | 5.9 |
| Fetches over 20 ms | 1.8 | 4.3 | 22.0 | 2.0 |
| All stores | 1.4 | 3.5 | 6.6 | 4.4 |
| Stores over 20 ms | 2.4 | 5.9 | 10.8 | 5.8 |

A window has a fixed duration and one shard, so the slow requests stand for the last machines. The slowest are misses. Their wait for providers includes their round's commit.

## The largest costs

1. **A repair limits the shard to about 5,000 steps a second, and refuses requests.** The only run of 120 s at 13,125/s, with workers and 2.2 cores of steal, began during the repair of one extent.
   For its first minute the lag was used up, with 2 to 6 unfinished jobs where 20 to 40 are usual, and 10 finished a second. 56,571 requests were refused. After the repair's end none was, at the same steal.
   The probable cause, not tested: a pass starts at the next scheduled partition, and a partition has one job at a time. So the schedule cannot overtake the pass, whose jobs run one by one.
   That cause was then confirmed in virtual time: `RefreshTest` took 2,304 steps in a second beside a refresh, and 7,200 without. A refresh now waits at a partition whose scheduled job is due,
   and the test passes its limit of 70%. No cluster has run since.
   Three repairs began without an injected fault, each after windows with jobs on a leader with steal.
2. **The shard's thread.** It was 76 to 91% busy at 13,125/s on a quiet host, and the HTTP threads used 0.7 to 0.8 cores. In a profile of 1,006 samples, applying log entries took 45%.
   That includes 30% for starting rounds' reads, of which permutations are 12. Replies took 23%, and admitting requests 10.
3. **Cover steps.** About 6,000 to 7,000 missed blocks a second became 10,600 to 16,500 reading steps with workers on a quiet host. The model has 8,100 steps. Jobs then wrote 22 to 31 KB per operation, where it has 17 with the log.
4. **Nodes read 16 KB for a slot.** The three pad providers read 653 MB/s from disk in 39,800 reads, and sent 78 MB/s.
5. **A slow host.** The first leader had 3.6 to 5 cores of steal in eight of its ten windows. A ninth had 2.1. All nine refused requests, 1 to 34% of them, wherever the jobs ran. Its machine was replaced, and those windows are in no table.
   With 0.7 cores of steal and workers it gave 80 / 90.

## Faults

One run each, with workers.

| Fault | Result | Target |
| --- | --- | --- |
| At 13,125/s one worker is killed, and another is paused for 5 s | No error without retries; the longest request took 203 ms | No request lost: met |
| The leader is killed at 13,125/s; clients retry | No error. Answers resumed after 1.05 s, and stores waited up to 1.9 s. **Fetches waited up to 11.6 s,** and the p99 stayed over 1 s for 12 s. | 2 s: missed for fetches |
| All processes are killed and started, at 6,560/s without retries | First answers after 19 s. **The last refusal came after 43 s.** The refill took 21 s, for 4,328 rounds and 113 log extents, and a quarter of the requests was refused in most of it. | 30 s: missed |
| The leadership returns to a gateway that has just started, at 6,560/s without retries | 2,011 requests failed in 3 s, and others waited up to 2.9 s | |

The successor had only 3 rounds and one log extent to read again. Its backlog of misses was not traced; it holds only the pinned blocks, and its code was not yet compiled.
The last 4 s of refusals after the restart followed a transfer to the preferred leader. Page caches survived that restart.
