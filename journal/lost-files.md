# Files that disappear under a running node

An unlinked file stays usable through its descriptor, so the scrubber read deleted segments without an error. After three nodes in
turn had lost theirs, a restart lost 2,133 of 3,000 records. Raft's open segment had the same fault.

| Option | Verdict |
| --- | --- |
| Compare the name's inode and size after each sync, and periodically | Chosen. One `stat` per sync, and it also sees a renamed directory. |
| The link count of the descriptor | Misses a rename, and a file that has a second link. |
| inotify | Asynchronous, so a write could still be acknowledged. |
| Repair in the running process | A second recovery path. A start already handles any damage, so the node exits with a code that systemd restarts. |

Checkpoints, documents and the revocation list are in memory, so they are written again. The audit log already continued in a new file.
Only the scrubber or the next start finds a file that was overwritten in place.
