# The oblivious engine in the simulation

**Problem.** The new engine had scripted fault tests, each with one fault and one replica. The paged engine's worst bugs
had needed overlapping faults, which only the seeded simulation found.

## Sharing the simulation

| Option | Result |
| --- | --- |
| Copy the network, the Raft model, the nodes, the clients and the injector | 1,400 duplicated lines until the paged engine is deleted |
| Use the memory nodes of `storage.memory` | No disk, so no torn write, loss of power or flipped bit |
| Make those classes depend on an abstract `ShardCluster` (chosen) | No random number is drawn differently. 24 seeds of the paged engine have the same 4,556,347 events before and after. |

The Raft model had no terms at followers. Now only the majority that elects a leader learns the term, and the previous
leader votes last. So a deposed leader gets answers to its heartbeats from every member that may legally give one.

## Controls

The paged engine's controls are patches, which CI only checks for applying. While several people edited the new engine,
patches would have broken within minutes. So the new controls wrap the engine's interfaces, and all 19 run in CI for 46
CPU-seconds. They show that each checker can fail. They do not show that the faults reach a given line of the engine.

One control changed the simulation. With jobs that never finished, a small shard passed: all its records stayed in the cache,
and refusals for overload are allowed. A run now also waits for each planned job, and stores again after the faults.

## Cost

Before the backup and the refresh were added, a seed took about 8 CPU-seconds, and the paged engine's about 5. A shard in use writes constantly, for 10 s after its last
request too, and a run puts about 1.2 GB. The profile is flat after AES, which has 30%. Rounds of 10 to 40 ms instead of 6, and
seeded pads in two thirds of the seeds, keep that down.

The first runs exhausted 8 GB of heap with four seeds. The disk kept two copies of each file, each timeout in the event
queue kept its put's bytes, and every node had a disk image. Now the disk keeps one copy and an undo list.

### A cheaper seed

The host was 2.3 times slower than usual during these runs, and other tests shared the cores.

| State | Seeds | CPU-seconds per seed | GB put per seed |
| --- | --- | --- | --- |
| With backup and refresh; the whole process, with a profiler and a young generation of 128 MB | 8 | 46 | 2.7 |
| After the changes below, and with more faults; the seeds' threads only | 40 | 12 | 1.5 |

The two rows count differently, and the gain of each change was not measured alone. The thread of a large seed took 8 to 37 s, and that of a small one 4 to 25.

- The disk summed its files' sizes at each write, which was 8.5% of the samples. It now keeps the sum.
- It copied the old bytes of each write into a new array, which was 28% of the allocation. It now reuses one buffer.
- A quarter of the seeds exceeded the cache, instead of half. That was weaker, and is undone.

What remains follows the bytes put: AES has about 20%, the nodes' write path 20% and their reads 8%. A small shard's arrays are mostly margin, so even 8 records put 575 MB.

### The attempt at 20,000 seeds

20,000 seeds had to fit about 14 idle core-hours, so 2.5 CPU-seconds each, without fewer faults, operations or checks. That failed. Every core was busy during all these runs.

| Change | Measured |
| --- | --- |
| The disk keeps reference-counted pages of 4 KiB in slabs that later seeds reuse, and a put is copied once for all its nodes. | On 20 seeds, the garbage collector took 20 instead of 35 CPU-seconds. The threads took 124 instead of 148, but the engine had changed too, and put 6% less. 6 paged and 2 oblivious seeds had equal counts before and after. |
| Half of the seeds exceed the cache again. | 9.8 CPU-seconds per seed for the whole process, and 2.3 GB put |
| A bitmap before the erasure check's lookups, which were 5% of the samples | Not measured alone |
| The engine's own changes of that day, among them rounds that shrink sooner | 7.5 CPU-seconds per seed |

The profile is flat, and follows the slots: the nodes' writes and cleaning 26%, sealing and sending 16%, the nodes' reads 10%, opening 10%, applying entries 7%, the garbage collector 7%, and the checkers 4%.
Two options might each halve the cost, by estimate, and were not built: nodes without the production storage engine, and blocks of 112 bytes. Neither would test what is shipped.
**So 20,000 seeds take about 42 core-hours.**

## Findings

| Finding | Cause |
| --- | --- |
| A leader's thread spun, in 4 of the first 16 seeds | With four uncommitted log entries and queued commands, each poll expedited an entry, which requested the next poll. In virtual time that is a livelock. On a real clock it takes a core until an entry commits. Fixed in `Proposer.expediteLogEntry`. |
| Replicas' checkpoints differed | No bug: the order of a hash table's rows depends on its history. The checker compares records, and a histogram of the bytes. |
| An overwritten record was unreadable again after a permanent loss of slots | No bug: a lost dummy slot shows only when it is read, and a later block had bound it as its pad. So a loss at a pad provider can affect records that are stored up to one pad cycle after it. The run now waits for that cycle before it overwrites. |
| Seed 35 put 12 GB in 35 s, and exceeded the run's limit | No livelock: it took 220,000 steps at the usual 56 KB, for 20,000 missed blocks. A read-back of 714 records leaves blocks waiting for a second, which raises the rounds' size for 30 s, and a new leader inherits that size. The rounds averaged 197 steps. **This cost of constant rounds is open.** The limit is now 4 GB and 100 KB per step instead of 12 GB, which is stricter below 80,000 steps. CI went from 36 seeds to 21 for its CPU time, so it no longer has that seed. |
| An idle shard left a log extent without one column, in the first run that checked repair | [A bug](bugs/N-unrepaired-log.md), since fixed. I first blamed a damaged slot that kept the extent, but the seed had none. |
| 8 of 1,811 seeds had unreadable records 30 s after a provider restored them, once half of the seeds were large | [A batch of returned slots waited for clients' steps](damaged-slots.md#later-fixes). All eight ended with a full batch and missing slots. A change of the engine changes a seed's run, so a scripted test keeps the case. |
| Seed 103602 stopped serving misses for good | [Returned slots had filled the damage table](bugs/N-returned-extents-stop-shard.md). |
| Seed 103877 had unreadable records with two paused nodes | [A replaced array was still needed, and was not repaired](bugs/N-returned-slot-without-redundancy.md). |
| Seed 105142 halted a new leader | [A former leader applied an old update](bugs/N-former-leader-takes-old-update.md). |

Of the first 5,638 seeds with half of the shards large, 11 failed, for these four causes. They ran on eleven commits.

## The 20,000 seeds

Each seed ran once, on the newest commit at that time. Seeds took 7.0 CPU-seconds each, without the garbage collector and the compiler.

| Commits | Seeds | Failed |
| --- | --- | --- |
| Twelve, up to 8fce943b | 7,127 | The eleven above, and [106029](bugs/N-slow-batches-of-returned-slots.md) |
| fa09da3b | 1,200 | |
| c8ef09fe | 927 | [108522 and 108528](bugs/N-uncorrected-returned-slots.md) |
| 49bca173, 7ac33166 and 7f517b82, with queries from here on | 1,507 | |
| f439a074 | 837 | [111353](bugs/N-repairs-for-lying-nodes.md) |
| fb108408, d150ed29 and 276e0342 | 2,260 | |
| 5588e2de | 1,273 | [114228](bugs/N-endless-replacement-of-pad-arrays.md), [114774](bugs/N-recovery-misses-unlisted-shares.md) and [115213](bugs/N-kept-arrays-double-space.md) |
| 9a58d24d, 2e91fcc8 and 81896126 | 2,106 | |
| bae75de5, the final code | 2,763 | |

Each of the last seven passed on its own commit with its fix added. On the final code, 17 of the 18 pass, and 106029 fails for the cause of 115213.
A change of the engine changes a seed's run, so those repetitions are in effect new seeds, and the directed tests keep the cases.
One failure in the final code's 2,781 runs means that 20,000 seeds on it would probably have several.

One JVM with 14 GB of heap and 12 threads ran out of memory. Its 12 unfinished seeds ran again on a later commit, and passed.

## Not covered

Gateways that all start from old disks and PostgreSQL servers are absent. The checkers of repair, erasure and disk use have [mutations](mutations.md#on-the-oblivious-engine) instead of controls, and the copy of a successor is checked only through the answers after a takeover.
