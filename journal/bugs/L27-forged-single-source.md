# L27: repair copied a forged share from its only source

## Found by
A model that read the manual and the code of release 0.3.0.

## Symptom
With three copies, one node forges shares, one is down, and the third loses its disk. Repair copied the forgeries. Once the second node returned,
`status` reported complete redundancy, although it had the only authentic copy. Without it, fetches were refused; no wrong record was returned.

## Cause
Nodes hold no key, so they could only compare two sources. The directory had digests for stripes, but not for whole copies.

## Fix
Each batch of whole copies has a digest in the directory (`CopyDigests`). Three copies are a stripe of width 1, so `StripeRepairJob` repairs
them and stores a batch only if its digest matches. A forgery leaves the copy incomplete and starts the sweep.

Gateways of 0.3.0 decode the new command as a batch that fits no extent, and do not read the end of a checkpoint, where the digests are. An extent
without all its digests, or a target of an earlier release, gets the earlier repair. The sweep replaces such extents within half the erasure deadline.

## Test
`ReplicaSetTest.repairDoesNotCopyAForgedShareFromItsOnlySource`, and `BatchTableTest` for the format.

## Cost
By calculation, about 22 bytes of log and 27 of checkpoint for each log batch, and for each flush at each provider with copies. A log batch is hashed
on the shard thread. A log extent is repaired batch by batch. If one share of a batch is lost everywhere, the sweep rewrites the others instead of repair copying them.

## Attempts that failed
Nodes copied only what two sources confirmed, and the leader relayed the other shares after checking their MACs. The simulation rejected it:
a gateway then reads its own write-ahead log, against invariant 9. It also puts a label twice, against invariant 7.
Not copying at all was rejected without a trial, since two lost disks would then leave one copy until the sweep has rewritten the shard.
