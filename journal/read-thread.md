# Reading rounds on a second thread

## Problem

A full shard's thread was 76 to 91% busy at 13,125 operations/s ([time-table-one-shard.md](time-table-one-shard.md)). Starting rounds' reads and handling their replies were 53% of its profile.

## The question for separate machines

One machine cannot hold a full shard with full pads, and has no network. With 3.75 million records: does the oblivious engine saturate at 0.9 times the rate of release 0.4.0 or more,
and is its p99 at 13,125/s no worse? What do the read thread, the hedge delays and the round delay each change?
