# Upgrading from 0.1.0

Release 0.2.0 changes the directory's commands and snapshots, pages, backups, provider files and forwarded requests. A
gateway of 0.1.0 cannot apply the new commands.

## The procedure

| Option | Result |
| --- | --- |
| A rolling upgrade of gateways, with a committed switch to the new formats | Not built. The old write path would have to stay in the product. |
| Provider nodes one at a time, then all gateways at once | Chosen. Only provider nodes speak two protocols. It costs one restart of all gateways. |

The Raft and forwarding frames went to version 2, so mixed gateways behave as in a partition, which is already safe. That
alone looks like "unreachable", so a new gateway remembers a peer's wrong frame version and names the peer in `/readyz`.

Bundles of 0.1.0 list every setting, but its topologies omit the defaults. With a new default page size, every command that
rereads such a topology would have refused it. The fixed settings now come from `authority/deployment.json`.

## Refusing a downgrade

0.1.0 binds a file strictly and only then compares `format_version`, so a new key such as `release` would make it
complain about that key. The release is therefore in a separate file, `VERSION`, and `identity.json`, `deployment.json`
and `gateway.json` changed only their `format_version`.

Wrong guess: that this sufficed for `gateway.json`. The real 0.1.0 answered "key 'shard_settings.forward_writes': is
missing or has the wrong type; set it to an integer". New bundles keep that key for this reason. Now its `gateway`,
`provider`, `recover`, `membership prepare` and `cluster start` all stop with "key 'format_version': is 2, but this release
reads 1; use the release that wrote the file", and the checksums of all files stay.

## Runs against a build of 0.1.0

`tools/acceptance/check-upgrade OLD_VADELMA MODE [KEY=VALUE...]` takes 6 to 13 minutes, so it is not in CI. It uses bundles
from `init`, 5,000 records under 300 checked operations/s with retries, and 101 fixed records whose bodies and ETags it
compares after each phase. It then grows each provider to six nodes, waits until no old extent is left and stripes exist,
recovers from the new backup and tries the downgrade.

| Old settings | Gateways replaced by | Result | Failed requests |
| --- | --- | --- | --- |
| defaults | SIGTERM for all | passed | none |
| `data_pieces=4` | SIGKILL, one at a time | passed | 2,224 while releases were mixed; 477 during the later rolling restart and conversion |
| `pad_seed_bytes=32` | `recover` from the old backup | passed at the second attempt | none |

- No request failed while provider nodes were upgraded, in any run.
- Other work kept the 32-core machine at load averages of up to 170, so the runs give no timings. That may also explain the
  477 failures, but they were not examined.
- The first attempt ran `membership apply` while a gateway was still starting. The change committed, but the command timed out
  after 10 s. The script now waits for a healthy cluster first.

## Archives

| Archive | Size | Content |
| --- | --- | --- |
| `0.1.0-coded-seeded` | 0.9 MB | The writer of 0.1.0 with one shard, `data_pieces=4`, `pad_seed_bytes=32`, no key rotation, and SIGKILL at the end |
| `0.2.0-mixed` | 3.1 MB | That cluster after more stores and SIGKILL: old extents, stripes at three providers, copies at one, and log pages |

The sweep starts to convert old extents at once, so the second archive's gateways ran with failing reads.

## Tests on six nodes

- `two-wiped-disks` stops the load before it reads, because the load would overwrite lost records. With three wiped nodes
  instead of two it fails, with 63 quarantined pages in the first shard.
- `RepairTest` failed on a one-share extent with two copies and no backlog. It passes since it skips the backup's fallback
  batches, which are never repaired. With three nodes, any lost disk also forces a full backup, which deletes them.

## Checks, recovery copies and the erasure time

A new user needed about 60 commands and 27 conditional changelog rows for the upgrade from 0.1.0.

- **`upgrade check` probes the storage nodes itself.** Asking the gateways was the first plan, but those of the old release report neither disk use nor whether the
  new code would accept a PostgreSQL server. The cost is that the administration machine must reach the nodes.
- **A recovery copy gets the keyring over the admin API, wrapped.** The gateways' internal port would have needed no new route, but hands out the
  unwrapped keyring, so the command would have needed the passphrase.
- **The passphrase changes per machine**, not through the API, where a stolen admin token could lock the operator out. The old one stays in a second file until all
  keyrings are wrapped again, which makes every crash point safe.
- **The erasure time comes from sampled extent numbers.** The age of the oldest extent looked sufficient, but it is on the directory's clock, which stops without a
  leader: after an outage of a day, it would claim a day too much.

## Repair from a node of 0.1.0

An upgrade from 0.1.0 waited for redundancy indefinitely, in two of two runs. An upgraded node begins a peer connection with a probe, which 0.1.0 rejects
from a peer, and it took the rejection for a failure. The handshake now accepts it (c81e1987), and the cluster was redundant after 8.6 s.
