# L27 (open): repair can copy a forged share from its only source

## Found by
A model that read the manual and the code of release 0.3.0.

## Symptom
With three copies, one node forges shares, one is down, and the third loses its disk. Repair copies the forgeries. Once the second node returns,
`status` reports complete redundancy, although it has the only authentic copy. Without it, fetches are refused; no wrong record is returned.

## Cause
Nodes hold no key, so they can only compare two sources. The directory has digests for stripes, but not for whole copies.

## Fix
None yet. The likely fix is a digest of each batch of whole copies in the directory, as for stripes. That changes the directory's format and
the repair request, and adds a command to each log batch.

## Test
`ReplicaSetTest.repairDoesNotCopyAForgedShareFromItsOnlySource`, which is expected to fail. The same steps pass with an honest source.

## Cost
None.

## Attempts that failed
Nodes copied only what two sources confirmed, and the leader relayed the other shares after checking their MACs. The simulation rejected it:
a gateway then reads its own write-ahead log, against invariant 9. It also puts a label twice, against invariant 7. The attempt was undone rather than
add exceptions to both. Not copying at all was rejected without a trial, since two lost disks would then leave one copy until the sweep has rewritten the shard.
