# The first working version and the baseline

| Tag | Commit | What it is |
| --- | --- | --- |
| `first-working` | 4ece4c1 | The first commit at which a 15-node cluster served clients. The pools and cover traffic were written with the engine, so it has them too. |
| `baseline` | 92aee72 | The first commit that builds and has the whole main job, the backup and the leakage suite. It already commits one log entry per round. The tag first named aa271de, which a merge had left unable to compile. |

An idle 32-vCPU virtual machine, 40,000 records, 1,024 closed-loop clients over HTTP/2, 6 to 8 s per
run, `--cache-mib 1`, one generator build for all. These are short runs on a small store, and the
pools alone exceed 5% of its bytes; they compare commits and are not sustained rates. `load` includes
the JVMs' warm-up. The `hospital` runs of `baseline` and 2a2738a alternated.

| Commit | `load`/s | `hospital`/s | Store p99 ms | Node CPU µs/op | Disk KB/op | `uniform`/s |
| --- | --- | --- | --- | --- | --- | --- |
| `first-working` | 6,130 | 41,006 | 229 | 489 | 19.8 | 30,387 |
| `baseline` | 4,722, 6,018, 6,662 | 27,700, 43,277, 36,983 | 212, 191, 261 | 612, 419, 517 | 23.9, 18.8, 21.6 | 18,804 |
| 2a2738a | 6,625, 7,967, 8,075 | 60,370, 77,046, 75,706 | 43, 33, 42 | 234, 198, 204 | 15.4, 14.9, 15.1 | not run |

The median `hospital` rate is 2.0 times the baseline's. The first pair of runs lost 3 to 6 cores to
the hypervisor. Both `uniform` runs followed a restart.
