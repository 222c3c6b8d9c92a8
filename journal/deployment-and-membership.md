# Deployment and membership

## Two authorities

Problem: a provider's certificate must not act as a gateway. The first plan was one authority with the
role in the subject. Nodes can check a subject, but curl and other plain clients check only the chain
and the host name, and on a shared host a provider's certificate passes both. So gateways and provider
nodes have separate authorities, and clients get only the gateways'. `NodeTlsTest` holds both rules.

Wrong guess: that Netty's BoringSSL engine asks a key manager for an RSA key under TLS 1.3, and needs
a special case. The handshake tests passed without it, and it was removed.

## Renewal keeps the key

A new key with each renewal means two files that must change together, and a secret that travels to
each provider again. With the same key, a renewal is one public file, and one key manager that rereads
it serves Netty and the Raft transport alike. An exposed key is replaced by a
[revocation](certificate-revocation.md).

`status` opens a new connection to each node to read its certificate. Recording the certificate of the
data connections was simpler, but they outlive a renewal and would show the old expiry.

## The topology file is the interface

Options: commands such as `node add` and `node drain`, or an edited topology and one `apply`. Commands
need a flag for every key and leave the file behind the cluster. With the file there is one validator,
and an interrupted change is finished by repeating the command.

Removing a member by just deleting its entry was rejected: the entry is needed to restart the node
during a drain that may take hours. So draining and removal are two edits.

A new gateway's bundle first held the membership that was about to be applied. Gateways take each
other's membership files for committed, so that would have bypassed the checks, and several new
gateways could have taken a shard for theirs. The bundle now holds the last committed membership,
without the new gateway, which learns the rest from its peers once they admit it.

"Drained" needs every shard's leader to have the current membership. Otherwise a leader that has not
heard of the drain reports zero extents and then places one on the node. A restarted node counts as in
service only after each leader has listed it; before that the repair backlog still reads zero.

## Bugs found

- `MembershipTest`, on a machine with a load average near 100, left one shard without a leader for
  eight minutes, until the newly added replica was killed. 32 rounds of draining with random pauses
  did not repeat it. Forcing an election inside each joint configuration did, within a minute. The new
  member cannot win while old members lack the configuration entry, but Ratis resets a voter's timer on
  each pre-vote that it grants, so the members that could win never stood. The first guess, a leader
  that never became ready, was wrong. `PreVoteLimiter` in `consensus` is the fix.
- A gateway that was started but not yet added made the others log about 40 refused handshakes a
  second. It now tries every two seconds.
- `TomlMapper.copy()` lost the naming strategy, so the topology's snake_case keys were unknown. Files
  are now parsed by their syntax's factory and bound by the one JSON mapper.

## Local processes

A pid alone may name another process after a reboot, and a killed JVM keeps its file lock until its
last thread is gone. So the start time from `/proc/PID/stat` is stored beside the pid, and a process
counts as running until it is gone or a zombie with one thread.
