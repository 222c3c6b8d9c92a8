# Replicating credentials, keys and membership

## Problem

Three small values change rarely and must reach every gateway, also one that was down. A revocation
must never be lost, and no page may be sealed with a key that exists on one disk only.

## Options

| Option | Verdict |
| --- | --- |
| Highest version wins, spread by gossip | Two changes at different gateways get the same version, and one is lost. That one may be a revocation or a key in use. |
| One more Raft group | Raft needs the membership before it starts. Its state is in the data directory, but `recover` needs the keyring after every data directory is gone. With three replicas, a restarted member also waits for both peers. |
| Compare-and-swap Paxos on the bundle's own files | Chosen. It needs no leader and no log, and the committed value is the file that the gateway already reads. |

## Details that were easy to get wrong

- A change that is refused ("no such credential") may rest on a value that was accepted but never
  committed, such as an interrupted revocation. The proposer commits that value before it refuses.
- The acceptor's state can hold a keyring, so it is wrapped like one. It is overwritten when a newer
  value commits, or a retired key would stay on disk.
- A gateway elected with an old keyring would meet pages that it cannot open. It starts leading only
  after it has compared versions with a majority.
- Retiring a key with one gateway absent would have to rely on clocks to know that it no longer
  writes with that key. Retirement needs all gateways; rotation needs a majority.
- Unknown JSON keys were ignored, so a misspelt `id_prefix` would have issued a credential for all
  records. Admin requests now refuse them.

## A restored bundle

A bundle restored from an old backup is an acceptor that has forgotten its votes. We first assumed
that it would catch up in time. `KeyringReplicationTest` showed the case in which it does not: g0 and
g1 choose generation 2, g1 is rolled back, g0 goes down, and g1 and g2 choose another secret for
generation 2. Both keyrings have one version, so the pulls never reconcile them.

| Option | Verdict |
| --- | --- |
| Every gateway must vote on a keyring change | No rotation while a gateway is down, and the credentials keep the fault. |
| Catch up from the pulls | They carry only committed values. A value can be committed, and used, at the rolled-back gateway alone. |
| Adopt the peers' promises and proposals before voting | Chosen. It is the Raft vote floor's rule, and shares its override. |

Reads are not covered: in the case above, g1 and g2 treat their old credentials as current until g0
returns. With three gateways the vote floor keeps their shards from serving meanwhile.
