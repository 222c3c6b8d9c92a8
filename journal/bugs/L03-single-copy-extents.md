# L3: extents with one copy under a healthy status

## Found by
Two models that wrote none of the code, testing storage and disk faults on release 0.3.0.

## Symptom
After a change of members, one replaced disk lost hundreds to thousands of records, while `status` said healthy and "3 copies".
The change was either refused after its first step, or a valid return to an earlier operator.

## Cause
Both leave an operator with one active node. Placement keeps an extent with one operator, and took as many nodes as that had.
The write quorum and the check of redundancy were then derived from the length of that list.

## Fix
- `PeerGroup` decides which operators may take extents: those with a node for each copy, and the fewest missing machines. Placement,
  the admission of writes, `ProviderMonitor`, the reported layout and the check of a drain use it. The last four had counted across operators.
- A provider's write quorum counts machines within one operator, as placement does.
- `StorageNodes.chooseLayout`, which places data, log and backup extents, never returns a layout that lacks a node or a machine.
- A layout's write quorum follows from its nodes' kind, so one native node never acknowledges a write or supplies a pad alone.
- An existing extent with too few nodes counts in the repair backlog, and is swept like one with an old key.
- `membership apply` checks every step before it sends the first.

## Test
`OperatorChangeTest` (simulation), `SingleCopyExtentTest` for existing extents, and `MembershipChangeTest`. The seeded simulation has the fault `ADD_OPERATOR`.

## Cost
A shard with such an extent sweeps it and all older ones once after the upgrade. No format changed. Speed was not measured.

## Attempts that failed
None. Refusing the step that adds a single node was rejected, since a return to an earlier operator needs it.
