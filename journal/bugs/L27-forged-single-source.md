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
without all its digests gets a `Repair` that requires agreement: the node stores a share only if a second source confirms it. If a committed share is
still missing after four attempts, the sweep rewrites the extent. Only a target of an earlier release still copies from one source.

That request closed a second gap. An extent with no committed share at a provider has no digest either, so its uncommitted shares were copied unchecked. A tester
saw 6 of 31 forged shares copied in one of five runs. That run was not traced; the simulation reproduces the symptom with a leader that dies during its first flush.

A digest checks only a whole batch. If all copies lack one of its shares, the same request copies the others.

## Test
`ReplicaSetTest.repairDoesNotCopyAForgedShareFromItsOnlySource`, `RepairWithoutDigestsTest`, and `BatchTableTest` for the format.

## Cost
By calculation, about 22 bytes of log and 27 of checkpoint for each log batch, and for each flush at each provider with copies. A log batch is hashed
on the shard thread. A log extent is repaired batch by batch. Shares without a usable digest that only one node has wait for the sweep, which is slower than
repair: after two lost disks, for extents of 0.3.0 or the batch of a lost share. The request has a new type, which goes only to nodes of 0.4.0.

## Attempts that failed
Nodes copied only what two sources confirmed, and the leader relayed the other shares after checking their MACs. The simulation rejected it:
a gateway then reads its own write-ahead log, against invariant 9. It also puts a label twice, against invariant 7.
Never copying from one source was rejected without a trial, since two lost disks would then leave one copy until the sweep has rewritten the shard.
