# PostgreSQL as a provider of the oblivious engine

## An idle shard blocked every erasure

**Problem.** PostgreSQL erases a deleted row only when its whole partition is truncated. New extents go to eight partitions in turn, once per
erasure deadline, and all shards share them. The paged engine's sweep replaced every extent within half a deadline, also on an idle shard.
The oblivious engine stops writing after one refresh. Its live arrays then keep their partitions for ever, with the dead rows of all shards in them,
and `erased_before` stops. This was found by reading; `PostgresqlLifecycleTest.serverJoinsErasesAndLeaves` checks it on a real server.

| Option | Cost on an idle full shard, per day | Verdict |
| --- | --- | --- |
| A refresh every half deadline while a PostgreSQL server is in use | 2 x 8 N slots: 160 GB before parity, or 1.8 MB/s (calculated) | Chosen. It is one condition, and the schedule shows nothing new. |
| The same for that provider's arrays alone, as a repair | A quarter of that | It needs each array's age, and a second cause of repairs with its own limit. |
| The server moves live rows out of a partition with dead ones | Nothing without dead rows | A moved row fails a concurrent `DELETE`, and a concurrent put can split an extent over two partitions. The erasure tokens would have to tell dead rows from live ones. This is the option that keeps "an idle shard writes nothing". |
| Give new extents only empty partitions | Nothing | Each idle shard keeps one or two, so eight suffice for four shards. |

So invariant "a shard without requests stops writing" has one exception, which the operator selects and no provider can cause. An extent that
damage keeps causes no more than that one refresh per half deadline.

## Capacity

It is not measured in either role: the host was too slow for a representative run. As a pad provider it passes
[the acceptance tests](acceptance-on-oblivious-engine.md#results). No test has made a server the closing provider of arrays.
