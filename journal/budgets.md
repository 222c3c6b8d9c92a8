# Time on measurement machines

| Measurement | Machine | Minutes |
| --- | --- | --- |
| [Warm-ups against the AOT cache](warm-ups.md) | one, 32 vCPUs | 20 |
| [Measurements before the new write path](write-path-measurements.md) | one, 32 vCPUs | 36 |

Together these took about 56 of the 70 minutes allowed for them, or 30 core-hours, builds included.
