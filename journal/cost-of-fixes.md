# What the fixes of release 0.4.0 cost

Release 0.3.0 (b1e051ac) and f679f7b9 ran alternately, three times each, on a virtual machine with 32 vCPUs (AMD EPYC) whose host has other tenants.

```sh
./vadelma cluster start --dir DIR --cache-mib 10
./vadelma bench --cluster DIR/cluster.json --records 20000 --http2 --rate 5000 --warmup 15 --duration 20
```

| | 0.3.0 | f679f7b9 |
| --- | --- | --- |
| Fetch p50, ms | 6.4, 5.7, 22.5 | 6.1, 5.8, 5.5 |
| Fetch p99, ms | 18, 12, 61 | 41, 12, 12 |
| Store p50, ms | 9.9, 8.7, 35.3 | 9.4, 8.9, 8.3 |
| Store p99, ms | 31, 17, 87 | 58, 17, 17 |
| Delete p50, ms | 42, 40, 80 | 93, 89, 89 |
| Delete p99, ms | 77, 67, 151 | 159, 117, 116 |
| The cluster's CPU time per operation, µs | 2,221, 2,118, 2,229 | 2,385, 2,085, 2,018 |
| Steal time per operation, µs | 331, 53, 2,484 | 314, 55, 6 |

A delete takes about 50 ms longer, since it waits for the next backup batch. These runs show no other difference beyond their spread.
The fixes after f679f7b9 are not timed; their files in [bugs/](bugs) give the calculated costs.
No request failed. Saturation, large shards and the time of a change of leader were not measured.
