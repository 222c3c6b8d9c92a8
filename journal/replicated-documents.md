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

A bundle restored from an old backup is an acceptor that has forgotten its promises. That is safe
while the other gateways are up, because it catches up from them; it is not tested together with a
second failure.
