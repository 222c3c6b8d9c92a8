# Running every fault scenario and leakage control in CI

## Problem

CI ran 11 of the 23 fault scenarios, and none of the three leakage controls that need a full-size store. The rows that
those controls validate did not run either. The whole CI took 13 minutes on 32 cores, and must stay under 25.

## Options

| Option | Kept |
| --- | --- |
| All scenarios in one command, beside the leakage runs | No. Three scenarios limit refusals and changes of leader, and would share the cores with up to eight leakage clusters. The scenarios would also run in series. |
| Leakage runs at a lower CPU priority | No. A starved cluster has larger rounds, which weaken the controls; see [moderate-load.md](moderate-load.md#wrong-guesses-and-hazards). |
| Shrink the full-size controls | No. That changes their workload, and a small store has too few samples for them. |
| **All leakage runs first, then the scenarios on two clusters at once** | Yes |

The first three were not run. The existing lists of scenarios kept their order, because the seed draws the faults in that
order. The second class takes the complement, so a new scenario cannot be left out.

## The full-size controls

One run each, in series, on a 32-core machine with a load average of 35 to 300. The durations are therefore upper estimates.

| Mechanism | Workload | Limit | With, without | Seconds with, without |
| --- | --- | --- | --- | --- |
| Fragment spreading | busy | 0.05 | 0.012, 0.114 | 260, 236 |
| Store cover | quiet | 0.40 | 0.276, 0.788 | 216, 188 |
| Cache | busy, in virtual time | 0.35 | 0.224, 0.896 | 110, 170 |

With four at once, these durations give about 6 minutes.

## Result

The whole CI took 23 min 45 s on ca9d25e, on 32 cores and partly beside other builds: 9.5 minutes for verification and 8
for the acceptance tests. An earlier run at a load average of 300 to 350 took 40 minutes, and failed four tests with
timeouts or refusals (`ImportRoundTripTest`, `DrainTest` and two of `DescriptorLimitTest`). Lack of CPU time is the likely
cause, but no trace shows it.

## Testing the modules at once

CI had grown to 28 minutes. Maven starts a module only when its dependencies' tests have ended, and those of `consensus`,
`client` and `gateway` mostly sleep. `./vadelma test` now builds once, and then runs one Maven process for each slow module.
Installing the modules for that would have changed the user's local repository, so each process runs a skipped `compile`
phase instead, which resolves the others' class directories. Surefire refuses a negative lookahead in an exclusion, so the
last process lists the packages to exclude; a new module lands there.

At a load average of 60 to 90, and with each JVM limited to 10 cores, `--quick` took 6 min 46 s and 32 minutes of CPU time. The
build took 94 s, and every module but the simulation ended within about two more minutes.

All fault scenarios now run on six nodes per provider. every-disk-in-turn and mixed then took about three minutes together,
so they have a third cluster. The scenarios still do not overlap with the acceptance tests: at a load average of 90,
gateway-provider-cut missed its 3 s by one second.
