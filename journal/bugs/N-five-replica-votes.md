# One lost disk of five could lose a committed entry

## Found by

A model that wrote none of the code, reading the argument for the vote threshold. It was not reproduced on real programs.

## Symptom

A member of five starts without hearing from one peer. If that peer is a leader or a candidate, it can still count an acknowledgement or a vote
that the member has lost. It then commits an entry that the member's threshold does not cover, or wins a term in which the member votes again.

## Cause

The member waited only for a leader that a report named, and a follower forgets its leader at its election timeout. Only the candidate knew the term of the lost vote.

## Fix

While a possible leader is silent, a member opens only once the leader of the highest term answers, or its peers are in a later term (`TermFence`).
In a group of more than three, a candidate counts a vote only if the voter repeats it after a majority has voted. [The argument](../vote-threshold.md) covers both.

Twin: a leader that removes itself is in no reported configuration, so any silent gateway counts while the configuration may be uncommitted.

Two later finds, both from reading:

- Two disks that rolled back together could hide the leader's term from every report. The announced term now skips a million, and a reporting leader counts only with a majority in its term.
- The first fix made a member wait for a peer with a full disk, which could not store the announced term. A closed member now adopts it in memory.

## Test

`FiveReplicaTest` and `TermFenceTest`. `fourMembersRestartTogetherWithoutTheFifth` and `leaderWithARunningMajorityExcludesTheSilentGateway` are controls; the others fail without their fix.

## Cost

An election among more than three members takes one more round trip. A restart of all members takes 3 s longer while a gateway is silent, and raises the term by a million or more.

## Attempts that failed

Waiting for a leader alone, as Viewstamped Replication does, was rejected by reasoning: four restarted members of five would wait for each other.
