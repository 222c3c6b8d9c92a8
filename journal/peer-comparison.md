# Comparison with a store built from PostgreSQL

The peer is the same XOR split over four PostgreSQL 18.6 groups (one primary and two standbys each,
synchronous commit to one standby), behind the same HTTP API, with one gateway and no unlinkability.
It was measured with this project's load generator, so that both systems get the same traffic.

## Method

One otherwise idle virtual machine (32 vCPUs, AMD EPYC, one virtual disk) ran all 12 PostgreSQL
nodes, the gateway and the generator. `max_wal_size` was 1,536 MB per primary; the cluster took up
to 39 GB of the 80 GB that were free.

    ./vadelma bench --no-conditional --urls URL --ca-file CA --token-file TOKEN \
      --records 300000 --workload hospital --rate 2535 --warmup 8 --duration 80

The peer has no conditional requests, hence `--no-conditional`. Each 80 s row had a new cluster.
The 17 s and 20 s rows of a workload shared one cluster and ran in the order shown, the first
3 s after the load phase. No run had an error or a wrong answer. Loading ran at 11,500 to 15,100
records/s.

## Results

| Workload | Load | Seconds | Operations/s | Fetch p50 / p99 ms | Store p50 / p99 ms | Machine CPU µs/op | Within 25 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `hospital` | open loop | 80 | **2,536** | 1.1 / 2.9 | 3.3 / 16.5 | 2,257 | yes |
| `hospital` | open loop | 80 | 3,904 | 1.1 / 4.4 | 3.9 / 39.0 | 2,007 | no |
| `hospital` | open loop | 17 | 6,001 | 1.2 / 116.9 | 5.9 / 255.6 | 1,877 | no |
| `hospital` | open loop | 17 | 9,007 | 1.1 / 142.2 | 6.2 / 237.8 | 1,257 | no |
| `hospital` | open loop | 17 | 13,034 | 1.2 / 164.0 | 11.8 / 270.1 | 962 | no |
| `hospital` | open loop | 17 | 18,986 | 1.5 / 192.1 | 17.4 / 293.4 | 763 | no |
| `hospital` | 1,024 clients | 20 | **33,971** | 8.3 / 105.1 | 43.6 / 174.3 | 437 | no |
| `uniform` | open loop | 80 | **2,602** | 1.0 / 2.1 | 3.2 / 19.4 | 2,198 | yes |
| `uniform` | open loop | 80 | 3,380 | 1.1 / 2.3 | 3.8 / 126.3 | 2,039 | no |
| `uniform` | open loop | 17 | 4,004 | 1.2 / 2.8 | 9.1 / 276.7 | 1,937 | no |
| `uniform` | open loop | 17 | 6,011 | 1.3 / 4.9 | 10.6 / 137.1 | 1,575 | no |
| `uniform` | open loop | 17 | 9,016 | 1.2 / 5.2 | 18.2 / 73.3 | 1,220 | no |
| `uniform` | open loop | 17 | 12,962 | 1.2 / 7.1 | 17.8 / 73.8 | 1,003 | no |
| `uniform` | 1,024 clients | 20 | **26,078** | 3.0 / 26.2 | 97.5 / 626.2 | 417 | no |

The highest rate within the limit lies between 2,500 and 3,900 operations/s for `hospital`, and
between 2,600 and 3,400 for `uniform`. The peer saturates at about 34,000 and 26,000.

## On the same machine as the vault

Directly after the vault's sustained runs, with 3,072 MB of WAL per primary, a new cluster and one run of
70 s each. The rates were a fifth of 26,000 and half of 5,000. The cluster took 22 GB, so more WAL would
have fitted.

| Workload | Operations/s | Fetch p50 / p99 ms | Store p50 / p99 ms | Within 25 ms |
| --- | --- | --- | --- | --- |
| `hospital` | 5,199 | 1.2 / 4.5 | 4.3 / 27 | no, narrowly |
| `uniform` | 2,504 | 1.1 / 2.3 | 3.4 / 56 | no, through one stall of half a second |

With this much WAL the peer's limit for `hospital` is probably near 5,000, and the `uniform` run proves little.

## Limits of these figures

- Each row is one run, and shorter than the 120 s that a headline figure needs. Treat the rates
  within the limit as lower bounds: the peer's authors passed single runs at 3,000 (90 s) and at
  5,000 to 8,000 (25 s, with almost no checkpoint) on a machine of the same size.
- Store p99 is the figure that fails. All 12 nodes share one disk, and every run began while the
  checkpoints of the load phase were probably still being written. Disk utilization was not
  recorded. With one disk per node the peer should do considerably better.
- Saturation over 20 s is a burst rate.
- Hypervisor steal was under 0.3 cores, except in the `uniform` rows at 6,011 (1.8 cores) and
  9,016 (1.0).

## Side by side with commit 16c06d7

The client now takes a response without `Vadelma-Shard` for a proxy's, so the generator refused the peer's first 404. That check protects users, and stays.
The peer's copy instead got one more call in `Gateway.dispatchRequest`: `putHeader("Vadelma-Shard", "0")`.

Each run had a new cluster with 310,000 records, over HTTP/1.1. The saturated runs had 2,048 MB of WAL and alternated with
[the vault's](one-machine-runs.md#saturation-against-release-020); the others had 3,072 MB. † marks a void run.

| Run | Operations/s | Fetch / store p99, ms | Steal | Machine CPU µs/op |
| --- | --- | --- | --- | --- |
| `uniform`, 1,024 clients, 20 s | 24,482, 41,133†, 24,652†; later 23,816† | 33 / 640, 46 / 272, 36 / 674; 39 / 962 | 0.2, 1.1, 1.4; 3.0 | 325–340 |
| `hospital`, 1,024 clients, 15 s | 44,070†, 37,101, 46,164† | 70 / 140, 165 / 238, 65 / 113 | 1.8, 0.5, 1.9 | 278–319 |
| `hospital`, 5,000/s, 90 s | 5,001†, 5,013†, 5,011† | 508 / 1,215, 2,574 / 4,276, 1,272 / 2,525 | 1.7, 1.3, 3.9 | 1,640–1,759 |

- The peer's void runs include its fastest, so the ratios in performance.md use the medians of all three. The two valid `hospital` runs alone would give 1.7 instead of 1.2.
- **The runs at 5,000/s say nothing about the peer's limit.** In each, the device took 60 ms or more per write for 2 to 6 s, which set the p99. Whether the
  peer's own writes caused those stalls was not traced.
- The second of them had 225 refusals and 275 wrong answers. The peer answers 503 after its timeout of 5 s, and the store can still take effect.
