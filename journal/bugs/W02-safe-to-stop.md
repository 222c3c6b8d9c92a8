# W2 and part of L28: `safe-to-stop` approved unsafe stops

## Found by
Models that wrote none of the code, testing storage, consensus, backups and the operator's tools on release 0.3.0.

## Symptom
After an approved stop, every store was refused, because a peer of the node was low on space. Or every request was, because the gateway had
relayed between the other two. It also approved the next disk replacement while the directory backup lacked a copy.

## Cause
`StopCheck` had conditions of its own, which only counted the members that were up.

## Fix
- For a node or a machine, it applies the leaders' two conditions for a store to the remaining nodes, through the same code: a write quorum with space
  (`PeerGroup`), and the spare space that each shard needs to grow (`NodeSpace`). If stores are refused already, space blocks no stop, since a larger capacity needs a restart.
- A backup extent that lacks a copy blocks the stop of a node.
- For a gateway, it is an obstacle if another one admits no requests or has a network fault, apart from a broken link to the stopping one.

`cluster restart` and the rolling upgrade use the same check.

## Test
`ClusterReportTest`. Its test of a backup backlog had asserted the approval, and asserts the refusal.

## Cost
A rolling restart under load waits for a full backup after each storage node. Statuses have three more fields. A gateway of release 0.3.0 omits them,
so the checks of growth and of gateways' faults apply only once the gateways are upgraded.

## Attempts that failed
None.
