# The leakage suite of the oblivious engine

The paged engine's suite has limits above chance, and knows pages. The oblivious engine claims chance, so its suite needs tests whose chance level is exact,
and controls that show their power. [docs/concepts/security.md](../docs/concepts/security.md#the-leakage-suite) lists the runs, and the results on 3.75 million records.
The limits were fixed before the first run: no violation, and four standard errors. All times here are from a host that was about 2.3 times slower than usual.

It found two leaks, both in volumes and not in the oblivious store: [the end of a shard's rounds](bugs/N-last-request-in-rounds.md) and
[their size after a pause](bugs/N-first-rounds-after-a-pause.md). Neither is in steady state, which is all that the model, `VolumeTest` and every classifier look at.
Reading the code found both, and an exact comparison of two runs confirmed them. Transitions are where to look next: a new leader, a split, a refresh, a full cache.

## Injecting defects

| Option | Verdict |
| --- | --- |
| Switches in the product | No: a deployment could have one on. |
| Decorators of the transport, the log and the job runner, as in the simulation | They cannot reach the draws of buckets, which are inside the directory. |
| Source patches, as for the mutations | One build for each defect, and no command could run them. |
| A class loader that redirects 14 calls to hooks | Chosen. All controls share one compiled copy, and the other runs use the unmodified classes. |

The hooks depend on names in the directory. One broke within the hour, at compile time. If a call only moves, its control is not detected, and the report lists the calls without a hook.

## An exact chance level

A classifier that knows two times learns from the intervals alone, and the schedule of jobs is public. So each fetch is compared with a *decoy*: the same hypothesis on the adjacent rounds.
For naming a previous access, the classifier's success on the decoy is the chance level; it ranged from 0.06 to 0.19 for eight candidates. No two samples share a round.

The first classifier gave weight only to features with a significant difference. On the unmodified engine it had none, so its rows showed the tie-breaking coin, and were
equal to four digits. Other features now count with a tenth of their weight.

## Controls

Small form, seed 1, seeded pads. z is the deviation from chance in standard errors.

| Defect | Detected by |
| --- | --- |
| Keep the closing partition | Confirming a record 0.66 (z = 7.4); naming its label 0.47 for 0.28 (11.2) |
| Keep the pad partitions | With 20,000 rounds: confirming 0.82 (24.4); naming a previous access 0.59 for 0.14 (22.3). With 5,000: z = 4.4 and 5.4, so it has 8,000. |
| Evict to the next partitions | Confirming a record 0.74 (15.0), and a chart 0.97 (8.4) |
| One bucket for all shares | Pairing 0.63 and 0.89 for 0.125 (16.7, 25.3) |
| Pads in the newest arrays | Label ages at the three pad providers, z = -5.2 to -6.3 |
| No dummy reads | Label ages at the closing provider, z = -8.4; 679 arrays' columns read in part |
| No cover | A chart by volumes: 0.75 uncached (8.7) and 1.00 cached; on 16 shards 1.00 for both |
| No permutation | Positions, z = 75 to 97 |
| Retry only real slots | Naming the real one of two faulted slots 0.71 (5.5); unequal requests |
| Unpin at eviction; size by occupancy; jobs or refills of real slots | An exact check each |

Each defect affects every block. Defects that affect a small part were not tried; the model missed two at 10%.

## 3.75 million records

A load of that size writes 360 GB. So jobs only take time, and a provider seals zeros for whichever slot is requested. The directory, cache, log and rounds are the production classes.
Four rates of 80,000 rounds took 41 minutes on one core, with 2.5 GB of live heap. That run preceded the split and worker code and the damage table by extents. Its control has not been run,
and neither has the form with 200,000 records.

## What failed

- **Misses that were hits.** A load leaves its last records cached, not its first. So the first comparison of hits with misses compared hits with hits, and passed over a leak, and the
  control of label ages at pad providers scored z = -2 to -3. The comparison now counts its misses.
- **A control that was detected for the wrong reason.** "Retry only real slots" differed only at the end of the rounds, which was the first leak. Its faults had hit no real slot. They now follow the ground truth.
- **Faults at a pad provider, in the exact comparison.** A damaged pad array is rewritten at once unless its job is already planned. That follows from its partition, which is public, but differs between
  two runs. The comparison now faults closing slots, and `DamageLeakageTest` has the pads.
- **Too many damaged pads.** With a damaged pair in every 24 rounds, 3.4% of operations were refused, and the suite failed its check that requests are served. The likely cause, not traced, is a full damage table, since each keeps one more array.
  One pair in nine is now at a pad provider, and the refusals are under the check's 1%.
- **The sizes of rounds in real logs.** With 15 processes on two cores, 2,578 gets had no size of the ladder. The three pad providers each had the same total, a multiple of 8, which fits rounds divided among copies;
  the logs were deleted before that was confirmed. A node's log cannot group such gets, so that check now runs only in virtual time.

## Real processes

One run, with full pads: 62,424 slots read once, 843 deleted columns read whole, 125,619 identifiers, 1.3 GB of files without a marker, and 321,424 random and distinct slots.
The label ages scored z = -0.4, 0.7, -0.1 and 0.8 at the four providers, on 67 to 69 pairs of phases. Their standard error was three times that in virtual time, so this run would have missed the control at the pad providers.
It took 660 CPU-seconds, and so is not among the tests.

## Public quantities that differ between two runs

The exact test of equal volumes under faults failed twice, for changes that used only public quantities. Its two runs damage different arrays, so anything that depends on which array is damaged differs.
The test stayed as it was, since it cannot tell such a quantity from a secret one.

| Quantity | Change |
| --- | --- |
| A `Finish` was padded for the returned slots of its own partition. | Only if all references together exceed the padding that every partition gets (f439a074) |
| An idle shard's refresh was paced by the bytes of all arrays, including those kept for damaged slots. | Those are omitted, since a refresh does not rewrite them (5588e2de). |
