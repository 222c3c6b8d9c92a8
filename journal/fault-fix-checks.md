# Checking the fixes to release 0.1.0

## The independent check

A reviewer who wrote none of the fixes listed the promises, and checked recorded client traffic against them with a
client and a checker of their own. The checker rejected each of its doctored histories. The scenarios were:

- **Faults:** kills, pauses, an isolated gateway, a broken link between gateways, a gateway cut from one provider,
  provider outages, lost disks, and a crash of all nodes, with tokens revoked meanwhile.
- **Upgrade:** a rolling upgrade from 6c01109 under load.
- **Shrink:** 56,160 FHIR records of which 80% are deleted, then one record of 16 MiB.
- **Recovery** of the directory, and the known **bad inputs**.

| Commit | Calls | Result |
| --- | --- | --- |
| 20a506c | about 650,000 | No lost write or wrong answer. **Failed** the space bound: 31,574 to 32,443 slots against a limit of 30,720; see [sweep-convergence.md](sweep-convergence.md#a-tighter-bound). At a load average above 300 on 32 cores, the upgrade had gaps of 5.9 and 6.9 s. |
| e0203a9 | 288,733 | Passed at its first run, with the same limits. 13,408 slots remained, and all 5,619 records from before the upgrade kept their bytes and ETags. |
| cc78524 | 298,786 | Passed at its first run, unchanged, after two small cleanups. |

It did not cover unlinkability, erasure, PostgreSQL, changes of members, revoked certificates, lying nodes or power loss.

## The cost of the fixes

The fixes add work to the main job: zeroing the Raft log, and checks of headers and certificates. Three alternating runs
on an otherwise idle 32-vCPU machine compare the release with f0d95ae: `hospital` over HTTP/2 with 1,024 clients for 30 s
after 20 s of warm-up, 120,000 records, `--cache-mib 3`.

| | 6c01109 | f0d95ae |
| --- | --- | --- |
| Operations/s | 38,088, 41,698, 49,842 | 41,584, 51,033, 48,854 |
| Node CPU µs/op | 252, 253, 220 | 278, 238, 225 |
| Disk KB/op | 14.2, 13.7, 14.0 | 14.2, 14.0, 14.4 |
| Steal, cores | 1.5, 4.8, 0.1 | 5.6, 0.4, 0.1 |

The first three runs are void for steal and had not reached steady state. The others show no difference beyond 2% in rate
and 3% in bytes, and 2 to 8% more CPU time, against a single valid run of the release. No answer was wrong.
