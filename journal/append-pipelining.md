# Pipelined Raft appends

## Problem

At a round trip of 4 ms, a slow store spends 11 ms in its commit. Reading `FollowerAppender` gives a likely cause, which no trace has
confirmed: it has one request in flight per follower. Log entries leave every 3 to 4 ms, so most wait up to a round trip for the
previous reply. Allowing four uncommitted entries did not change that.

## Design

Up to four requests are in flight to the follower that completes the quorum; the redundant follower keeps single batches.
Pipelining alone would cost one fsync per request behind a slow disk, so the follower merges the requests that have arrived.
The frames are unchanged.

The expected gain is half a round trip on average, and one at the tail. It has not been measured, nor run against release 0.2.0.
