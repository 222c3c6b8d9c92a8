# Whether the oblivious engine may become the default

**Not yet: one of the 20,000 seeds fails, and so did one acceptance test.** Both speed conditions are met.

That seed exceeds a limit on disk use by 2%, at a provider that had withheld slots, and loses nothing. [Two changes of the product](bugs/N-kept-arrays-double-space.md) did not end it.
A looser check would, but the gate asks for unchanged limits. So the paged engine stays the default until either the peak or that limit is changed, and a whole run is clean.

| Condition | State |
| --- | --- |
| 20,000 new seeds | **All ran, and one still fails.** Seeds 100000 to 119999 ran once each, [on 26 commits](engine-simulation.md#the-20000-seeds), and 18 failed. The last 2,763 ran on the final code, bae75de5, and passed. Of the 18, 17 pass on that code. Seed 106029 now exceeds the limit on a node's disk use by 2%, [which is open](bugs/N-kept-arrays-double-space.md) and loses nothing. |
| All fault scenarios and acceptance tests | **Not met: no whole run was clean.** All fault scenarios passed in [two whole runs](deleting-the-paged-engine.md#whole-runs). The second failed four tests with outdated expectations, which are fixed, and one case of `RepairTest`, which is open. |
| The 101 scripts of earlier bugs | [Met](cases-on-the-oblivious-engine.md), on two earlier builds: 96 unchanged, and five as adapted copies. Only nine ran again later, and passed. |
| Three independent testers | [Met](testers-of-the-oblivious-engine.md): 6.3 million operations, and no loss or wrong answer. All missed a loss that a seed found. [A repetition](final-check-of-promises.md) found no violation in 6.1 million more, of which 1.75 million ran on the final code. |
| Speed on one machine | [Met](segment-reuse.md#the-comparison), with 1.04 times the rate, and at 15,000/s a fetch and store p99 of 12.9 and 14.9 ms against 15.9 and 17.2. Its p99 when saturated is worse. [Earlier code](one-machine-steady-state.md) gave 0.900 and 0.865. |
| Speed on one full shard | [Met](one-shard-gate.md#with-the-default-settings) with the default settings, in windows of 15 to 20 s. |

## Why the seeds were not made cheaper

| Option | Why not |
| --- | --- |
| A build with blocks of 112 bytes, estimated at half the time | It would not test the shipped sizes. |
| Nodes in memory, for about a third less | Seeds would no longer crash the nodes' item store. |
| Fewer large shards | The paged engine's simulation has as many. |

The seeds kept finding real bugs: four causes in the first 5,638, of which one lost a record, and seven more in the rest.

## Work that waits for the gate

Commit 23c796f8 is in the history, and not in the tree. It deletes the paged engine, makes the oblivious one the default, and converts at `cluster start`; see [its entry](deleting-the-paged-engine.md).
It contains everything up to efaf6846, so this applies it:

```sh
git diff --binary efaf6846 23c796f8 | git apply --3way
```

Later changes to the docs and the journal conflict, and `ObliviousSimulationTest` has been renamed there. The fixture of 0.5.0 must then be written, which is one command and gave 47 MB.
