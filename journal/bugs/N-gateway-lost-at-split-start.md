# A gateway that is lost as a split starts cannot be drained

## Found by

A model that wrote none of the code, testing the core on real programs.

## Symptom

One of four gateways is lost for good just as a split is accepted. `membership apply` does not drain it, and the split does not start.
`status` says UNAVAILABLE although all records are served. Only `override-vote-floor --accept-data-loss` ends it.

## Cause

A new Raft group waits for every voter, and a gateway stopped voting only when every shard had a leader.

## Fix

Elections are unchanged. A child is *inactive* if its parent's leader confirms that it has not frozen the child's class, so the child holds only copies.
An inactive child that lacks a leader or refuses requests only makes the cluster DEGRADED. It does not block a gateway's drain if all of these hold:

- No gateway that answers has a log entry of the child, or names the draining gateway as its member.
- All of them have the current membership, so the group starts without the draining gateway. Its future members are among them.
- The silent voters are too few to be a majority of a group.

A child that has started, or that some gateway has opened with the lost gateway as a member, still needs its leader first.

## Test

`DrainAtSplitStartTest`. Its `lostMemberOfAnInactiveChildWithoutALeaderCanBeDrained` shows the remaining case, and is expected to fail.

## Cost

During a split, each inspection makes one more call to each parent's leader.

## Attempts that failed

None.
