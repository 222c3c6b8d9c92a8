# Fewer distinct blocks on a node's disk

**Problem.** On one machine the oblivious engine [missed its gate](one-machine-steady-state.md), with 0.865 times the rate of 0.4.0 and a worse p99.
The device takes about 430 MB/s of distinct blocks, and [rewrites of recent ones are nearly free](one-machine-gate.md#the-device-rewards-a-small-set-of-rewritten-blocks).

**Result: this condition of the [gate](default-engine-gate.md) is met,** with 1.04 times the rate, and at 15,000/s a p99 of 12.9 ms against 15.9 for fetches and 14.9 against 17.2 for stores.

## Where the blocks stay

A scratch build logged the write and the death of each chunk. Figures are from 4 of the 24 nodes, scaled, over the last 30 s of a saturated window at 36,700/s.

| Stream | MB/s | Live MB | MB of files with live bytes | Median lifetime, s: saturated; at 15,000/s |
| --- | --- | --- | --- | --- |
| `PADS` | 179 | 13,460 | 14,162 | 65; 92 |
| `DATA`, level 2 | 160 | 2,014 | 2,324 | 13; 27 |
| `LOG_PADS` | 291 | 1,166 | 1,758 | Log pads 6; 13. Levels 0 and 1: 2.5 to 3.3; 5 to 9 |
| `LOG` | 83 | 348 | 469 | 4; 9 |
| `BACKUP` | 33 | 1,682 | 2,227 | 85 |

A free file waited 0.9 s for its reuse, and 3 to 7 s at 15,000/s. We expected 3.7 GB of waste among the rewritten blocks, and a slow path from an array's retirement to its deletion.
The waste was about 1.8 GB, and the delete request follows the release by about 150 ms. Live bytes hardly depend on the rate, since lifetimes are counted in steps.

## Options

Each row is one new cluster: `hospital` saturated for 60 s after 50 or 60 s, and then at 15,000/s. A letter names the host; rates compare only within one. Times are ms.

| Host | Variant | Round delay | Distinct GB in 30 s: saturated; at 15,000/s | Saturated, thousands/s | Fetch / store p99 at 15,000/s |
| --- | --- | --- | --- | --- | --- |
| A | Files of 16 and 4 MiB, the oldest garbage reused first | 6 | 13.2; 7.3 | 36.7 | 17.5 / 38 |
| A | 4 and 1 MiB, the newest first | 6 | 11.8; 6.8 | 42.5 | 14.2 / 16.1 |
| B | All 4 MiB, the newest first | 6 | 11.2; 6.6 | 36.7, with 0.8 cores of steal | 15.7 / 19.2 |
| B | The same | 5 | 11.4; 6.9 | 41.0 | 13.2 / 15.5 |
| B | The same | 4 | 11.6; 7.1 | 40.9 | 15.2 / 35 |
| B | 0.4.0 | 6 | | 43.5 | 19.9 / 28 |
| C | All 2 MiB, and a stream for levels 0 and 1 | 6 | 10.2; 6.1 | 33.2 | 14.1 / 15.8 |
| C | The same, with gateway heaps of 6 GB | 5 | 9.9; 6.4 | 34.1 | 15.4 / 70 |
| D | **All 2 MiB, and that stream** | **5** | 11.1; 6.4 | 36.1 | 13.1 / 14.4 |
| D | All 4 MiB, without it | 5 | 11.2; 6.8 | 36.5 | 14.3 / 16.2 |
| D | 0.4.0 | 5 | | 41.8 | 20.4 / 30 |

Host C had a slow disk, and its first run, of the new stream with 4 MiB, was void with 18 cores of steal. A window of 60 s holds one or two of the device's fast phases, so single rates scatter by about 10%.
**The choice therefore rests on the counts, and no change's own gain in rate is established.** Host D's ratio of 0.86 also shows that the engine needs the full warm-up: its pads took 5.4 KB per operation there, and 4.5 in the comparison.

| Change | Its own effect |
| --- | --- |
| Files of 4 MiB for long-lived streams, and the newest free file first | 0.2 GB less in the files of level 2, and half the wait of a free file. They were only run together. |
| The stream `LOW_LEVELS` | 0.13 GB less in short-lived files, from the void run's counts |
| Files of 2 MiB | A further 0.3 GB |
| A round delay of 5 ms | A store's median falls from 10.0 to 8.8 ms, for 3% more bytes at 15,000/s. With 4 ms it is 8.0, for 10% more. It did not help 0.4.0, which keeps 6. |

Small files have a quota of 2,048, because a node of 1 TB would otherwise need half a million descriptors. A threshold on the node's size would have made a growing node zero all its small files once.
A free file whose garbage has a quarter of the erasure timeout is reused first, so recycling still erases it before the cleaner must.

**Wrong guesses.** Collector pauses are not the tail: all 24 nodes together paused 10 to 16 times in 30 s, for about 5 ms, and a gateway for at most 1 ms.
Slow episodes at 15,000/s first seemed to begin at 7 GB, but host C had one at 6.4.

## The comparison

Commit effb7db9 alternated with 541274e7 by [the same method](one-machine-steady-state.md#method). It was the only comparison of this code. No run was void, no request or attempt failed, and no answer was wrong.

| | 0.4.0 | Oblivious | Medians |
| --- | --- | --- | --- |
| Saturated, operations/s | 41,921; 42,704; 47,149 | 42,251; 45,422; 44,503 | **1.04** |
| Its fetch p99 | 61; 63; 61 | 203; 181; 197 | 61 and 197 |
| Its store p99 | 87; 92; 85 | 114; 109; 102 | 87 and 109 |
| Fetch p99 at 25,000/s | 54; 50; 57 | 38; 30; 21 | 54 and 30 |
| Store p99 there | 72; 69; 84 | 77; 56; 48 | 72 and 56 |
| Fetch p99 at 15,000/s | 15.4; 15.9; 16.2 | 12.9; 13.1; 12.9 | **15.9 and 12.9** |
| Store p99 there | 16.1; 17.2; 19.1 | 14.5; 16.3; 14.9 | **17.2 and 14.9** |
| Stored bytes per live byte | 28–29 | 33–35 | |
| Loading, records/s | 20,100–20,300 | 8,000–10,300 | |

0.4.0 was slower on this host than in the two earlier comparisons, whose medians were 44,637 and 46,017. Against the higher one the ratio is 0.97. The engine's saturated windows still fail the generator's test for steady state.

| Where the time goes | 0.4.0, saturated | Oblivious, saturated | 0.4.0, 15,000/s | Oblivious, 15,000/s |
| --- | --- | --- | --- | --- |
| Median fetch; store | 14–15; 20–22 | 8–9; 25–27 | 5.8–6.1; 8.7–9.0 | 3.4; 8.6 |
| CPU µs; disk KB, per operation | 306–324; 15.1–15.6 | 366–388; 19.7–19.8 | 706–724; 26.0–26.3 | 756–770; 23.1–23.4 |
| Machine, %: computing; kernel and network interrupts | 35–38; 14–15 | 41–42; 19 | 23–24; 16 | 25; 17 |
| Waiting for the disk; idle | 20–23; 27–28 | 22; 17–18 | 1–2; 58–59 | 1; 56–57 |
| A store's mean wait, second run: thread, round, providers, commit | 1.0, 5.7, 8.9, 11.5 | 1.1, 2.9, 13.1, 16.2 | 0.2, 3.3, 2.1, 2.5 | 0.2, 2.5, 1.7, 3.2 |
| That of stores over 20 ms | 1.1, 8.0, 16.3, 19.9 | 1.1, 3.4, 20.2, 25.7 | 0.3, 3.5, 25.7, 4.6 | 0.4, 3.1, 10.0, 9.7 |

## Other targets

These ran on efaf6846, twice each; [the performance page](../docs/concepts/performance.md) has the figures. Only the store of 64 KiB meets its target.

| Target | Measured |
| --- | --- |
| Within 25 ms: 30,000/s with full pads; 80,000/s with seeded ones | Full pads: met at 15,000/s, missed at 25,000. Seeded pads: met at 30,000 in one further run, narrowly missed at 40,000 |
| 170 µs of CPU time per saturated operation | 366 to 388; 315 to 328 with seeded pads |
| A store of 64 KiB in 20 ms; a fetch of 16 MiB in 0.5 s | 7 ms; 0.64 and 0.73 s |
| A delete within three times a store | 43 and 48 ms against 7 and 6 |
| `vadelma get` in 0.5 s | 1.1 s |

One series of 64 KiB fetches had a median of 131 ms, probably misses that waited for many minimal rounds. A third run with seeded pads and an attempt to run the peer lost their output.

## What stands in the way

The disk still sets the rate: about 700 MB/s for 20 s, and then 1,150 for 12 s. Of 11 GB of distinct blocks, 6 are pads and 3.5 are live arrays and log. Two shards were not tried.

**The earlier errors under saturation did not recur in a valid run, and their cause is unknown.** Three of the twelve valid loads had 254 to 1,812 failed attempts, all with files of 2 MiB, two of them on host C.
Those printed were 503 for the gateway's queue limit, in seconds in which stores waited 0.8 to 1.3 s. A bare sync of 4 KiB took at most 0.83, 0.44 and 0.16 s in those runs, so a stalled device does not explain all of them.

## The tests' controls

All four cases of `SegmentReuseTest` fail without the quota and the choice of the newest file. Three fail if the quota has no end and the newest file is always chosen.
