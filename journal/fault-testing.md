# How the fault suites are built

## Checking linearizability with unknown outcomes

An outage leaves many writes whose outcome is unknown, and each may take effect at any later time. A
plain search doubles with each one. Every store has a unique body, which splits them in two: one
whose body was fetched must have taken effect before that fetch ended, and the others all lead to
one of two states, absent or "some unobserved version". The search uses such a write only when a
later answer needs it, and drops configurations that used more of them than another.

These reductions are easy to get wrong, so a test compares the search with exhaustive enumeration on
100,000 random histories.

## Partitions without root

The first plan gave each node its own membership file, with one proxy for each pair. It was dropped
before it was built: Raft replicates its members' addresses, so one node's view would overwrite the
others'. Now each port has one proxy, all nodes share one membership, and a proxy finds the process
behind a connection in `/proc`, and only once a partition exists.

## Full disks

A small tmpfs needs root. `prlimit --fsize=0` does not, and it can be lifted from a running process.
It is harsher than ENOSPC, since overwrites fail too, but it does not lower the free space that a
node measures. The simulation's disks have a real capacity and cover that path.

## The simulation

Raft is a model of what a correct group may do, not a simulation of its messages. That makes stale
leaders and lost proposals frequent, but leaves the vote floor to the real processes.

Latencies are 4 to 20 ms, far above a real network's. A seed's cost follows its rounds, and slow
messages keep work in flight when a fault strikes, for few rounds a second. A seed cost about 0.2 s
of CPU with a model of the storage node and 0.45 s with the real engine, on a busy machine. The real
engine stayed, because it puts torn writes, compaction and repair under the same faults.

## The long run

The goal was 100,000 seeds. Eight cores of a shared, overloaded machine ran 40,000 in an hour, in four
blocks, each on the newest commit at its start. [bugs-found.md](bugs-found.md) explains each failure.

| Seeds | Failed | Cause |
| --- | --- | --- |
| 0 to 9,999 | 1 | Slots committed after their pads were dropped |
| 10,000 to 19,999 | 2 | A flaw of the workload |
| 20,000 to 29,999 | 2 | A stale orphan deletion; the open `SPACE_IS_BOUNDED` case |
| 30,000 to 39,999 | 1 | The same stale orphan deletion, before its fix |
