# A vote threshold that no log reached left a shard without a leader

## Found by

Two models that wrote none of the code, testing disks and checking histories.

## Symptom

With all gateways running, every request got `no_leader` until the operator accepted data loss.

## Cause

Restarted followers stored the old leader's uncommitted last entry as their threshold. That entry then vanished in a power cut or with the leader's disk, and only
the override lowered a threshold.

## Fix

`ThresholdReviewer` lowers the threshold to the greatest log after two rounds of reports from all gateways. A member keeps a minimum for the entries that it knows
it has lost. Such a member blocks only its own vote. If no gateway has the entry, the status advises `recover` instead of starting gateways.
[vote-threshold.md](../vote-threshold.md) has the argument.

## Test

`VoteThresholdTest.thresholdFromAnUncommittedEntryIsLoweredOnceNoLogHasIt` and `ThresholdReviewerTest`.

## Cost

One more file, `vote-floor-minimum`, which release 0.3.0 ignores. A threshold that release 0.3.0 stored has no minimum, and is lowered.

## Attempts that failed

Reporting only synced entries was rejected by reasoning: a leader can count a follower's acknowledgement before its own sync ends, and commit after that follower has lost the entry.
