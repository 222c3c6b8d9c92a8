# Converting paged clusters

The paged engine is to be deleted, and the data of releases 0.1.0 to 0.4.0 must still open. An online migration would have kept
22,000 lines of it. The offline one keeps a reader of 2,350 lines, and the old directory's state machine, which replays Raft logs.
[docs/conversion.md](../docs/operations/conversion.md) has the result.

## Decisions

| Question | Options | Choice, and why |
| --- | --- | --- |
| How the records get into arrays | A bulk loader that writes full arrays at once; the production leader on a log in memory | The leader. A loader would write about a third of the bytes, but is a second writer of the format, with its own chances to leak or lose. |
| How machines find the newest log | Each gateway trusts its own log; report files that the operator copies; a mailbox at the providers; TLS between the commands | TLS. One log can lack acknowledged stores. Files need three rounds of copying and go stale if the old release starts between them. Providers can replay a mailbox. With connections, every gateway holds its lock throughout, so no report can go stale. |
| How a repetition treats an earlier attempt | Delete its extents first; skip its counters and positions, as a recovery does | Skipping. A node that misses a deletion returns with extents that look newer than the directory, which stops the shard. After skipping they are ordinary orphans. |
| Whether finished shards are kept across attempts | Receipts per shard; convert all again | All again. A receipt is valid only if no log has changed and no other gateway has converted the shard since. The price is one more outage of the same length. |
| Who deletes the old extents | The command, after the commit; the leaders | The leaders. A leader that serves proves that a majority has committed, it reaches nodes that return later, and the outage is shorter. |
| How a leader knows that it may delete | A file on the gateway's disk; a new command; the activation that splits have | The activation. It is in the directory and its backup, so it cannot outlive the converted records. A gateway with empty disks and an edited `engine` serves an empty shard, and deletes nothing. |
| How the providers show the commit | The paged position in the new backup; a check for a served new backup at each paged start; a paged extent without contents | That tombstone. Only it stops releases that already exist, which take it for a newer backup. It also tells `recover` a committed attempt from an abandoned one, without a new field. |
| When a gateway may serve | After its own commit; after every gateway's | After every gateway's, by one more barrier. Otherwise a gateway that died at the barrier could still start as paged. |
| Fragments | A temporary file; one scan with unbounded memory; further scans | Further scans. No body may reach a gateway's disk, and the shuffle pool scatters a record's fragments over the shard. |
| The comparison | Digests of what was submitted; fetching every record through a cold leader | Fetching. The first proves nothing about what providers hold. |
| Unreadable records | Placeholders without asking; consent | Consent, as a count. A paged record is unreadable only until its provider restores a disk, and the conversion makes that permanent. A silent node always stops the conversion. |
| Whether the backup is newer | Compare positions; compare the entry at the backup's position | The entry's epoch and sequence, and the numbers of the data extents. An old directory's idle entries overtake the backup's position. |

## Wrong guesses

- **That a tool with one gateway's certificate can delete.** A node that has just started refuses deletions until two gateways have sent it their
  revocation lists. All fixtures converted anyway, and kept every retired array. A test that destroyed shares found it, because its own deletions had no effect.
  Each gateway of the conversion now probes all nodes.
- **That the saved erasure samples stay valid.** They hold paged extent numbers and backup positions, which the new engine would compare with its own. The commit deletes them.
- **That `cluster start` can run it as it was.** The launcher gave that command only the first compiler tier.

## Measurements

One shard of 40,002 `hospital` records (83 MB), written by release 0.4.0, with three nodes in each provider and full pads. Three `upgrade convert`
processes and all 12 nodes shared four cores of a host that ran about 2.3 times slower than usual, so the times are not representative.

| Phase | Seconds | Records/s |
| --- | --- | --- |
| Start, keyring and connections | 8 | |
| Backup and Raft log, and the backup of a killed attempt | 8 | |
| Empty arrays | 12 | |
| Copy | 30 | 1,330 |
| Comparison | 20 | 2,000 |
| New backup and commit | 2 | |
| Start of the gateways | 31 | |

The cores were the limit: the converter took 121 CPU-seconds and the nodes 167, of the 330 that four cores have in 83 s. The nodes wrote 14.8 GB,
which is 124 KB for each record before the three copies. The directory grew by 6.4 GB, against the 5.2 GB that `upgrade check` stated before its margin of 25%.

An earlier attempt on that cluster was killed during the copy. The gateways of release 0.4.0 then started and took a store, which the conversion kept.
All 40,000 records of the benchmark had their expected versions afterwards.

A full shard has not been converted. The model gives 71 KB for a record's copy and 55 KB for its fetch, so 470 GB with 4+2 stripes. The plan's 300 GB had no fetches.
A comparison that reads whole arrays instead would save them.

`server/migration/kill-test` ran once, on two shards of 1,500 records that release 0.4.0 had written. It sent SIGKILL at six steps and between two gateways'
commits. The last run only committed, and every record had its expected version.
