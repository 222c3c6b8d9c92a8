# Recovery with saved bundles

## Problem

`recover` runs on bundles that the operator saved earlier. A rotation made the saved keyring useless
at once, and the restorer took an extent under the unknown key for a torn first batch. In `BackupTest`,
7 of 10 delays between a rotation and a delete gave an undone delete and no reported damage. The saved
credentials also brought back every token that had been revoked since.

## When a new key is used

| Option | Verdict |
| --- | --- |
| After a delay | Proves nothing about the backup. |
| After a confirmation flag | The operator may have copied the file of a gateway that missed the rotation. |
| The API returns the wrapped keyring | An admin token would then allow offline guesses of the passphrase. |
| The operator presents the saved file, and a gateway unwraps and compares it | Chosen. |

A keyring without a pending generation keeps format version 1, because a gateway of the first
release that cannot decode a peer's keyring stops counting that peer, which would break rolling upgrades.

## Telling an unknown key from a torn batch

A torn batch has some label of a known generation. An extent that a node lists with shares, but with no
such label, is under another key. Reporting all of those would be wrong: a node that was down keeps
garbage under a retired key. Ignoring those before the checkpoint would be wrong too, since a new
leader's first segment may start before an unconfirmed checkpoint. The bound is the confirmed checkpoint.

## Revoked tokens

| Option | Verdict |
| --- | --- |
| Drop all credentials and issue a new admin token | Locks out every hospital, also when the bundles were current. |
| Reserved records in the directory | Revocation would need all four providers, and counts and exports would need filters. |
| One marker at the providers for each revoked token | If the saved bundle's admin token was replaced, nobody can administer the cluster. |
| Sealed whole copies at each provider | Chosen. Providers learn when the credentials change, and their size in blocks. |

The first version kept a copy until the credentials changed. A PostgreSQL provider erases by truncating
empty partitions, so that one extent would have kept deleted shares on disk past the erasure deadline.
Copies now carry the time of their period and are replaced.

## A saved membership is outdated

After a provider grew from three to seven nodes, `recover` with the saved `membership.json` either found no backup and advised
`--accept-damage`, which then emptied the shard with exit code 0, or found it and left the extents on the new nodes unreadable.

The membership is now backed up like the credentials. Putting it into the directory's backup was rejected, because finding that
backup needs the membership. The copies go to each provider's three oldest nodes: if any node of an outdated membership is still
active, the oldest active one is among them. Release 0.2.0 wrote no such copy, so `recover` also refuses a directory that names a
node id above those of the membership, and an empty shard needs an option of its own.
