# Time on measurement machines

| Measurement | Machine | Minutes |
| --- | --- | --- |
| [Warm-ups against the AOT cache](warm-ups.md) | one, 32 vCPUs | 20 |
| [Measurements before the new write path](write-path-measurements.md) | one, 32 vCPUs | 36 |

Together these took about 56 of the 70 minutes allowed for them, or 30 core-hours, builds included.

## Separate machines

| Run | Machines | Core-hours |
| --- | --- | --- |
| Simulation seeds 1,000 to 12,999 on 4d58b76; none failed | 8 with 8 cores | 3.9 |

Of the 2,000 core-hours allowed after release 0.1.0, 3.9 are used.
