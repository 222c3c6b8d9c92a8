# What destroys data, and the proof that it needs

Eight bugs of release 0.3.0 destroyed data because evidence was missing. A read error, a silent node, an empty table or an absent file is no proof.
Models compiled these tables by reading the code while they fixed those bugs.

## Shares at provider nodes

| Place | Action | Proof |
| --- | --- | --- |
| `Catalog.deleteExtent` | forgets an extent | a gateway's Delete request |
| `Catalog.dropCorruptShare` | drops a share | a successful read with a wrong checksum or past the file's end, at a location that is still live |
| `Catalog.addChunk` | drops the older copy of a label | the new copy is synced (compaction, or repair of an unreadable share); at a start, it passes its checksum |
| `Recovery.isUsable`, `SegmentScanner` | treat torn shares and bytes without a valid header as garbage | every read succeeded; a read error fails the start |
| `StreamWriter.commitStagedChunks` | marks a failed write's range as garbage | never acknowledged or indexed |
| `Cleaner.eraseGarbage` | zeroes ranges, unlinks files | only garbage ranges; a file only with no live chunk (unreadable shares are live) |
| `SegmentPool.activateSegment`, `SegmentSummary` | overwrite a file or its summary | no live chunk; the summary is redundant |
| `DuplicateStandbyDetector` | delete its file of pending markers | the server has committed the marker tables |
| `Sweeper.releaseExtents`, `LogExtents.releaseExtents`, `ExtentDeleter` | delete an extent | its release is committed (no reference, not pinned) and backed up |
| `Sweeper.releaseDroppedPads` | deletes an extent out of write order | it never held a share of a page; the directory rejects the release of a referenced extent |
| `RecordDropper` | deletes a parent's copy of a record | the active child's backed-up state has no placeholder for it |
| `OrphanCollector` | deletes a node's copy | the extent is released, or all its named copies are listed complete; after the barrier and the backup |
| `Inventory.markDegraded` | drops unused pads | no page refers to them |
| `WriteMonitor.sendProbe` | deletes the probe extent | it holds only random bytes |

## Shares at full nodes

| Place | Proof |
| --- | --- |
| OrphanCollector.deleteConfirmedReleases | barrier passed; extent absent from the directory and below the next number; the tail is complete after the confirmed, and so proven, backup position and has no AdvanceExtent of it |
| OrphanCollector.deleteSlice | barrier and awaitProvenBackup; released, or moved with all copies listed and no repair running |
| ExtentDeleter | release applied (fenced, unreferenced), backed up and proven |
| BatchProbe, WriteMonitor | only the node's write-probe extent, which holds random bytes |
| SegmentPool, Cleaner | reuse, zero or unlink only segments and ranges without live chunks |

## PostgreSQL

| Place | Destroys | Proof |
| --- | --- | --- |
| Statements.DELETE | an extent's rows | the leader's request; the session was bound to this member's identity at its start (the per-request check fails the reply, but is in the same round trip) |
| Statements.TRUNCATE_EMPTY_PARTITION | a partition's file | no count row, and no share under the exclusive lock |
| Statements.DELETE_UNLOCKED_EXTENT | the write probe extent | fixed label; random bytes that nothing reads |
| OrphanCollector, PostgreSQL member | released extents only | absent from the directory, after barrier and backup |
| CREATE_SCHEMA, DatabaseIdFile | nothing | no DROP; the file is never overwritten |

## Raft state and the backup

| Place | Destroys | Proof |
| --- | --- | --- |
| RaftLogRepair.repairDurably | Log after a bad checksum or gap | Checksum; the member votes again only with a new threshold |
| GroupStorage.repairDurably | Damaged checkpoint, temporary files | Checksum; threshold minimum raised first |
| Ratis truncation | Conflicting uncommitted entries | An append of a leader of a later term |
| Checkpointer purge, publishCheckpointDurably | Log, previous checkpoint | A newer synced checkpoint |
| GroupMember.runLoop | A removed member's files | A leader's report of a stable configuration without it; see the next table |
| ThresholdReviewer | Lowers the vote threshold | Two rounds of reports from all gateways |
| GroupSeeder | Renames Raft state, erases it after half the deadline | `--replace-state`, and every backup was read |
| BackupWriter.onNodeListed | Older backup extents | Own complete full backup and segment, the barrier, ListingCoverage and BackupEndChecker |
| BackupWriter.onNodeListed | Own failed full backups, and segments without a durable batch | No write was acknowledged on them; the barrier |
| BackupWriter.isLeftOver | Fallback pads that the leader does not hold | The log is durable past every fallback batch that used them; the barrier |
| AbortedBackupFinder | Earlier leaders' full backups | Write quorums of three providers answer, and no node lists the last batch; the barrier |

## Removed replicas

| Place | Deletes | Proof that it needs |
| --- | --- | --- |
| GroupMember.runLoop | a replica's Raft state | Not desired here; after Ratis closed, a freshly requested report of a leader with membership version >= ours, term >= our last log term, commit index >= our submitted index, a stable configuration without us and no pending change that adds us |
| GroupMember.downloadCheckpoint | a partial or invalid download | It was never published |
| GroupMember.runMember | replaces the checkpoint | Verified download beyond the local commit index |
| ConsensusServer.eraseReplacedFiles | state that `recover` renamed | Older than half the erasure deadline |

## Keys, passphrases and documents

| Place | Destroys | Proof |
| --- | --- | --- |
| KeyRoutes.retireKeys | key generations | every gateway answers with a compatible keyring; every shard is mapped and has a serving leader; no live extent, backup page or extent named by the backup needs it |
| DocumentReplica.replaceDamagedValue | a document | a majority of the gateways have another value with the same version |
| DocumentReplica.commitValue | previous document | higher committed version from a checksummed file or a sealed provider copy (MembershipLoader); a keyring must descend from the local one |
| DocumentReplica.saveState | an accepted value | older than, or in conflict with, the committed one |
| DocumentFile.restoreIfLost | a document's file | missing, empty, or readable and older than memory |
| PassphraseChange | passphrase file | under a lock, the old one is durably in .previous, then archived; only the operator deletes it |
| BundleFiles.deleteTemporaryFiles, DurableFiles.writeExclusively | temporary files | never renamed, so never acknowledged; at start, or under the file's lock |
| DocumentCopies.writeCopy | provider copies | that node holds an authentic copy of at least that version |
| StagingDirectory | an unfinished recovery copy | it has the staging name, and no process holds its lock |
| BundleWriter | 0.1.0's passphrase copy in a bundle | not examined |

## Idempotency keys and splits

| Place | Drops | Proof |
| --- | --- | --- |
| IdempotencyTable.expireResults | results of keys | 570 s of committed directory time; each write has a 270 s window |
| RecordDropper | the parent's moved records | the child reported its activation as backed up; DROPPING is committed |
| RecordImporter (RemoveRecord) | an inactive child's copy | the parent's request in the current session |

## Records, by `restore` and `import`

| Place | Proof |
| --- | --- |
| restore delete/restore | version chain from the current ETag, or right in every order; conditional write |
| import DELETE entry / overwrite | explicit Type/id; its condition holds; not an ambiguous Bundle line |
| export --resume replaces a part | old part fails its digest, or the new one lacks no more records |

## The audit log

| Place | Destroys | Proof |
| --- | --- | --- |
| AuditWriter.appendDurably | a newest file without an authentic block | it is too short or torn, and fits one sector or follows a full file |
