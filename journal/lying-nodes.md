# What one lying node could do

## Problem

An extent's label is AES of kind (8 bits), epoch (56), shard (16) and sequence (48). The leader decrypted each listed
label and believed it if the shard and the kind fitted, which one in 2^23 random labels does. A listing holds up to
1.2 million labels, so a node needed about seven listings to stop a shard with `recovery_required`. The same label made
`recover` report a gap, and moved its next extent number and position to a random value.

That came from reading the code. `ReplyForger` then made one simulated node tell eight kinds of lie, and found more:

| Lie | Before |
| --- | --- |
| Invented extents | `recovery_required` |
| Extreme sizes, beside peers with 256 MiB disks | 146 stores refused as `disk_full` in one second |
| "The sources disagree", after each repair | An idle shard of 3,000 records relocated 42,046 entries in 20 s, and did not stop |
| A new incarnation in each reply | 236 listings in 2 s |
| Random bytes for every requested share | After a key rotation, `recover` took the wrong generation for the right one and found no backup |
| Rejected gets | `recover` failed each time |
| Wrong counts and digests; wrong reply types | Nothing |

## Authenticating a label

| Option | Verdict |
| --- | --- |
| Check the unused bits of the sequence | 35 bits for data extents, and still 23 for backups. |
| A shorter epoch and a MAC in the label | Not built. The old labels must stay readable, and while the old rule is accepted it can be forged. |
| Accept only sequences near the directory's | Not built. An empty directory is arbitrarily far behind. |
| A second provider lists the same id | Needs no key generation, but a hedge is at one provider only. |
| The node lists a share whose label has the extent's epoch | Needs one node, but fails if the keyring was rolled back with the directory. |
| **Either of the last two** | Chosen. No format changes, and each covers the other's gap. `RollbackDetectorTest` has one case for each. |

## Reports that cannot be checked

A restart, a lost share and a disagreement between sources look the same whether true or false. Barring a node after
several was rejected: an honest node in a crash loop would be barred too, and with one more node down the provider would
take no writes. So only the work that the reports cause is limited, with a token bucket for each node.

The first rule for "a backup page exists" was that two providers return it. Seed 147 then reported an unknown key: a failed
first batch had reached one provider only. An extent now counts as under an unknown key only if three providers list it.

## Not fixed

- A node that keeps denying its backup copies causes checkpoints for a third of the time, if its provider has no spare node.

## PostgreSQL messages

A limit on the bytes of a reply did not limit the driver's memory. `LyingServerTest` measured what the thread allocated,
with and without TLS:

| The server sends | Before the filter |
| --- | --- |
| A row of 11 bytes whose column declares 200 MiB | 210 MB |
| That row inside a `CloseComplete`, whose length the driver ignores | 210 MB |
| 50,000 errors of 9 bytes, each of which becomes an exception | 229 MB |
| Notifications, or new parameter names | Accepted, and kept until the connection closes |
| An error that declares 200 MiB | Under 32 MiB. The first guess was wrong: that buffer grows only as bytes arrive. |

| Option | Verdict |
| --- | --- |
| Check only each message's length | Misses the first two rows. |
| `maxResultBuffer` | By its source, the driver goes on after exceeding it and reads the row's contents as messages. Removed. |
| Wrap the operator's socket factories | Not built. It needs a second forwarding class, for plain sockets. |
| **Check each message's fields, and refuse URL parameters that bypass the check** | Chosen. It costs one more copy of each reply, which was not measured. |

## Log entries

Entries were limited to 2,048 commands. A delete with 128 ETags takes 1,250 bytes, so a burst gave an entry of 2.5 MB and
halted the leader. A limit on bytes in the proposer was not enough: up to 2,048 stores can be attached to one page, and
must share its entry. Hence the limit on the ETags of stores in progress. The first test of a burst of deletes passed on the
broken code, because they passed the barrier in several groups; they queue up only behind a slow provider.
