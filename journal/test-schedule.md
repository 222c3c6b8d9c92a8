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

## One queue

CI had grown to 38 to 42 minutes in five serial stages, and CPU time was its limit. `tools/testrunner` now runs all classes from one queue, longest first.
A JVM in real time gets four or eight cores of its own, and the tests in virtual time run under `SCHED_IDLE` on any core.

All figures are single runs, on ten cores of a 32-vCPU machine with a load average of 10 to 180. Equal runs differed by 15%.
`LongConditionsTest` is mostly the start of 27 nodes, and `KeyRotationTest` restarts gateways under load.

| Change, by itself | CPU seconds of `LongConditionsTest` | Of `KeyRotationTest` | Kept |
| --- | --- | --- | --- |
| Before, on all 32 cores, in an earlier measurement | | 728 | |
| A set of four cores, which is the baseline of the rows below | 170, 183, 195 | 522, 556 | Yes |
| Ten times C2's thresholds in the nodes | 137 | 388, 437 | **Yes** |
| An AOT cache for each type of node | 158 | | No |
| Ten times all compilers' thresholds | 144 | | No: the interpreter takes what C1 saves |
| No C2 in the nodes | 110 | | No: ciphers lose their intrinsics, and an earlier trial was slower |
| AOT and ten times C2's thresholds | 112 | | No |
| The same without the cache's method profiles | 124 | | No |
| AOT and forty times C2's thresholds | 119 | | No |

- **The wrong guess was that class loading dominates a start.** By thread, C2 took 48 of the nodes' 173 CPU seconds, C1 27 and the main threads 39.
  The cache saves about 20 s for each large cluster, or an estimated 2.5% of the whole run. Its training took 32 s and 120 CPU seconds, which cancels that
  unless tests run meanwhile.
- C2's higher thresholds gained nothing in the tests' own JVMs: five unit classes took 96 CPU seconds, against 94.
- **`BackgroundLoad` keeps its rate.** With pauses, a request would less often be in progress when a node stops, so `DrainTest` would be weaker.
  The seven classes that use it take 4,600 CPU seconds, so it is the next thing to try for the other six.
- The small leakage suite took 458 s and 1,190 CPU seconds with one run at a time on eight cores. It now has two cores for each run, so four still run at once.
- `FaultSuiteTest` passed on eight cores, in 334 s and 2,250 CPU seconds. Its clients are a closed loop, so they send fewer calls on fewer cores.
- A JVM for each class would start the shared cluster 23 times, so classes of one module and kind share a JVM for up to four minutes.
- A Maven process for each job was not tried. Maven 3.8 resolves other modules to their jars only after `package`, which concurrent processes would repeat.
  So the jobs call JUnit's launcher, and `.ci/test.jvm` holds the options that they share with Surefire.

The acceptance tests took 15,100 CPU seconds, and 41 minutes on eight cores. From the classes' times, with estimates for the leakage runs and two fault classes,
the jobs in real time need about 22 minutes on 32 cores, after a build of about two. That is a calculation, not a measurement.

Two classes failed in these runs, and neither was changed:

| Test | Failure |
| --- | --- |
| `RepairTest`, on four cores | After a node's restart, one extent of 34 shares kept two of its three copies for four minutes, with no repair backlog. The cause is unknown. A second run passed. |
| `PipelinedReplicationTest`, on two cores | The term was 2 after its elections, and must be higher. No entry was lost. A run on four cores passed. |

## Whole runs of the queue

**The aim of 25 minutes is missed.** On 6e47b906, alone on 32 vCPUs, `.ci/run` took 33 min 26 s and 793 CPU minutes, which fill 32 cores for 25 minutes. It passed 3,219 tests and failed two.
Its last five minutes were a tail: `LargeShardLeakageTest` got only idle CPU time and took 1,792 s, and the new modules' classes started last. The recorded times are now those of this run.
An earlier run beside other builds took 47.5 minutes and had 18 failures. `nice` did not protect it, because the kernel schedules sessions as groups.

Both failures were in tests from which the queue had taken cores. Their limits, workloads and seeds are unchanged.

| Test | Failure | Change |
| --- | --- | --- |
| `LeakageSuiteTest`, with two cores for each run | Two fragments of one record were paired at 0.054 in `small-large-busy`; the limit is 0.05. | The test of 0.4.0 is restored, which gives each run eight cores. |
| `OpenApiTest`, on four cores | The paged engine's store of 16 MiB had no answer after 110 s. | It has eight cores and the default JIT thresholds, as have `LimitsTest` and `MediaTypeTest`. |

By itself, `OpenApiTest` failed on four cores with either JIT thresholds, twice each, while the hypervisor withheld about 17% of the CPU time. It passed three times on eight,
once in 24 s on a warm cluster. On four cores it also failed both with and without the nodes' limit on bulk writes.
**It is unknown whether that store became slower:** 0.4.0 [also missed that timeout on starved cores](untested-issues.md#seen-and-never-traced), but the test's earlier recorded time was 23 s.
No run has compared both releases on four cores.

## A host that is 2.3 times slower

The next whole run took 71 minutes and 109,000 CPU seconds, and failed eight tests of the paged engine: one fault scenario on eight cores, and six acceptance classes on four.
The machine stayed in that state for hours. The hypervisor withheld almost no time, so the usual sign of a busy host was absent.

| Probe, on the otherwise idle machine | Result |
| --- | --- |
| `LongConditionsTest` on four cores | 309 CPU seconds, for 137 before |
| A dependent random read within 2 MB; within 8 MB | 19 to 310 ns, changing from run to run; 210 to 300 ns. The processor's third-level cache should hold both. |
| The first touch of memory that was freed 5 s earlier; just before | 3.2 s per GB; 0.27 |

So other guests probably fill the shared cache, which slows a JVM most. **My first guess was the cost of touching memory,** since the guest returns free pages to its host. A profile gave that 1%.

A paged cluster needs about two cores for each shard even when it is idle. On such a host that fills four cores, requests time out, and the retries waste more.

| Class, on the slow host | Four cores: wall; CPU seconds | Eight cores |
| --- | --- | --- |
| `PackageTest` | 1,277; 3,725, failed | 379; 1,590 |
| `RecoveryTest` | 923; 2,845, failed | 507; 2,236 |
| `OperationsTest` | 707; 2,550, failed | 166; 903 |
| `RepairTest` | 567; 1,556, failed | 123; 601 |
| `DrainTest` | 313; 1,163, failed | 102; 612 |

These are single runs, an hour apart. **Clusters now get eight cores, and the fault scenarios sixteen.** No test's limit, timing, workload or seed changed.
That costs time on a fast host, where four cores were enough. Packing the cores tightly was the wrong aim: a run that fails on a slow host is worth less than one that is always slower.

| Provider nodes' JVM, by itself | CPU seconds of `KeyRotationTest` on eight cores | Kept |
| --- | --- | --- |
| Ten times C2's thresholds | 842 | No |
| **C1 alone** | 692 | Yes. Their TLS is native, so they lose no cipher's intrinsics. |
| C1 alone, without huge pages | 812 | No |

With those cores, and the unit tests first, `.ci/run` on b5fbe707 took 45 min 26 s and 60,401 CPU seconds. The probe still showed the slow state when it began.
It passed 3,479 tests. Its one failure was an expected failure that another change had fixed.

## Without the paged engine

A whole run beside other work took 48 minutes and 30,800 CPU seconds, which fill 32 cores for 16 minutes. **The aim of 15 minutes is missed,** and the limit is now the reserved cores:
by that run's times, the clusters hold all 32 for 41 minutes, and use about half. Fewer cores for each failed on a slow host, as above.

With the longest job first, a fault scenario kept eight cores idle for over six minutes while it waited for eight more. Jobs with more cores now start first, which is calculated to save 3.4 minutes.
