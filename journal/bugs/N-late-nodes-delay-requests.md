# Two late nodes delay stores on the oblivious engine (open)

**Found by** porting the paged engine's tests of latency, with their limits.

**Symptom.** In virtual time, on a shard of 3,000 records:

| Fault | Limit | Measured |
| --- | --- | --- |
| Two of a provider's three nodes pause for 300 ms | Stores under 100 ms | 301 ms |
| Two of its five nodes pause for 1 s | Stores under 100 ms | 355 ms |
| One of four nodes is dead, and another pauses for 500 ms | All requests under 150 ms | 766 ms |

**Cause.** A log batch waits for two of its three copies until their puts time out. The paged engine sends it again to another provider.

**Fix.** None. A repeated batch needs a new log extent, whose pads are 12 MB before parity. On a disk that all nodes share, each slow sync would cause that.

**Test.** Three tests of `FaultUnderLoadTest`, as expected failures.
