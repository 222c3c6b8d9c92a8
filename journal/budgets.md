# Time on measurement machines

| Measurement | Machine | Minutes |
| --- | --- | --- |
| [Warm-ups against the AOT cache](warm-ups.md) | one, 32 vCPUs | 20 |
| [Measurements before the new write path](write-path-measurements.md) | one, 32 vCPUs | 36 |
| [The cost of the fixes to release 0.1.0](fault-testing.md#the-cost-of-the-fixes) | one, 32 vCPUs | 10 |
| [The write-ahead log](write-ahead-log.md#timings) | one, 32 vCPUs | 39 |
| [Share MACs on the connection's thread](one-machine-runs.md#share-macs-on-the-connections-thread) | one, 32 vCPUs | 11 |
| [The log against release 0.1.0](one-machine-runs.md#the-log-against-release-010) | one, 32 vCPUs | 38 |
| [Tuning for one machine](one-machine-tuning.md) | one, 32 vCPUs | 34 |
| [A full shard against release 0.2.0](one-machine-tuning.md#a-full-shard-against-release-020) | one, 32 vCPUs | 28 |
| [The oblivious store](oblivious-store.md) | one, 32 vCPUs | 49 |
| [Pipelined appends](append-pipelining.md), and traces of a transfer | one, 32 vCPUs | 13 |
| [Nodes that share a disk](shared-disk.md), and three runs of 120 s | one, 32 vCPUs | 48 |

Together these took about 326 minutes, builds included.

## Separate machines

| Run | Machines | Core-hours |
| --- | --- | --- |
| Simulation seeds 1,000 to 12,999 on 4d58b76; none failed | 8 with 8 cores | 3.9 |
| [Seeds, power loss](write-ahead-log.md#checks) and the [full-size leakage runs](log-leakage.md) of the write-ahead log | up to 21 with 8 cores | 83 |
| [One shard, four and sixteen shards of full size](full-size-runs.md); leakage runs; 2,000 seeds on d86adef, of which none failed | up to 256, with 480 cores | 806 |
| [Four shards with traces](full-size-runs.md#what-moves-the-p99); idle for about half of the time | 54, with 96 cores | 114 |
| One shard with traces, and the leakage suite | up to 68, with 316 cores | 241 |
| [One shard with network probes](full-size-runs.md#the-networks-tail), power loss, seeds and the leakage suite | up to 52, with 188 cores | 228 |
| [Sixteen shards in steady state](full-size-runs.md#sixteen-shards-in-steady-state), and a rehearsal | 215, with 376 cores | 340 |
| The leakage suite, and 71,600 seeds on ab193ab6, of which [8 failed](bugs-found.md) | 28, with 112 cores | 72 |

Together these took about 1,890 core-hours.
