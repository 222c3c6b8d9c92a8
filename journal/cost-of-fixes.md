# What the fixes of release 0.4.0 cost

Release 0.3.0 (b1e051ac) and 6dc51698 ran alternately, three times each, on a virtual machine with 32 vCPUs (AMD EPYC) whose host has other tenants.

```sh
./vadelma cluster start --dir DIR --cache-mib 10
./vadelma bench --cluster DIR/cluster.json --records 20000 --http2 --rate 5000 --warmup 15 --duration 20
```

| | 0.3.0 | 6dc51698 |
| --- | --- | --- |
| Fetch p50, ms | 5.5, 5.4, 5.3 | 5.9, 5.5, 5.6 |
| Fetch p99, ms | 11.6, 11.1, 10.6 | 12.0, 11.2, 11.9 |
| Store p50, ms | 8.4, 8.3, 8.1 | 9.0, 8.4, 8.7 |
| Store p99, ms | 16.5, 15.4, 14.4 | 16.9, 15.9, 17.0 |
| Delete p50, ms | 38, 39, 39 | 91, 87, 90 |
| Delete p99, ms | 65, 66, 65 | 118, 117, 117 |
| CPU time of the whole run, s | 942, 867, 847 | 932, 879, 907 |

A delete takes about 50 ms longer, since it waits for the next backup batch. The medians of fetches, stores and CPU time are 5% higher, and those of the p99
up to 10%; the ranges overlap. No request failed. One fetch took 1.0 to 1.2 s in one run of 0.3.0 and in two of 6dc51698.

An earlier series of the same kind compared 0.3.0 with a6ac1add. Disk writes per operation were 38.2, 38.2 and 38.9 kB against 40.1, 44.3 and 43.8 kB. That is 15% more in the
median, probably from the [padding of log batches](bugs/U01-fragments-in-one-log-batch.md).

Single fixes, saturation, large shards and the time of a change of leader were not measured. The files in [bugs/](bugs) give the calculated costs.
