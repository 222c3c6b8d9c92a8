# What the fixes of release 0.4.0 cost

Release 0.3.0 (b1e051ac) and a6ac1add ran alternately, three times each, on a virtual machine with 32 vCPUs (AMD EPYC) whose host has other tenants.

```sh
./vadelma cluster start --dir DIR --cache-mib 10
./vadelma bench --cluster DIR/cluster.json --records 20000 --http2 --rate 5000 --warmup 15 --duration 20
```

| | 0.3.0 | a6ac1add |
| --- | --- | --- |
| Fetch p50, ms | 6.1, 6.5, 5.3 | 10.2, 5.8, 5.9 |
| Fetch p99, ms | 12, 20, 11 | 30, 12, 12 |
| Store p50, ms | 9.4, 10.0, 8.1 | 15.8, 8.8, 9.1 |
| Store p99, ms | 17, 31, 15 | 45, 16, 17 |
| Delete p50, ms | 40, 42, 37 | 102, 89, 91 |
| Delete p99, ms | 67, 82, 64 | 148, 116, 117 |
| Disk writes per operation, kB | 38.2, 38.2, 38.9 | 40.1, 44.3, 43.8 |
| The cluster's CPU time per operation, µs | 2,283, 2,408, 1,984 | 2,676, 2,256, 2,326 |
| Steal time per operation, µs | 42, 337, 2 | 1,015, 5, 12 |

A delete takes about 50 ms longer, since it waits for the next backup batch. The median of the disk writes is 15% higher, probably from the
[padding of log batches](bugs/U01-fragments-in-one-log-batch.md). The other medians are within the spread of 0.3.0.
No request failed; in one run of a6ac1add, the slowest fetch took 1.2 s. Single fixes, saturation, large shards and the time of a change of leader
were not measured. The files in [bugs/](bugs) give the calculated costs.
