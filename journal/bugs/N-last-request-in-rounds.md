# The end of a shard's rounds showed the latency of its last request

## Found by
A model that read the code for the oblivious engine's leakage suite. The suite's run `volumes` then confirmed it.

## Symptom
Rounds and probes stopped 10 s after the last request's answer. A provider that knew its arrival, which on an idle shard is the first round,
learned its latency to half a round delay: whether it was a hit, a chart's missed blocks to within eight, and whether it had waited for a get
that the provider delayed. In virtual time, a chart of 64 blocks kept a shard's rounds going for longer if it was not cached.

## Cause
`DataPath.poll` renewed the 10 s whenever any request was pending.

## Fix
`RoundClock` counts them from the last arrival. Beyond that, a shard is in use only while a request is still pending.

## Test
The runs `volumes` and `faulty-volumes` of `ObliviousnessSuiteTest` end with a chart and an idle time. Both fail without the fix.

## Cost
None. A request that takes over 10 s, such as a large record on a throttled shard, still shows its end.

## Attempts that failed
`VolumeTest` compared hits with misses for two seconds, and so never saw rounds end. The first form of `volumes` did, and passed all the same: its
"misses" were all hits, because a load leaves its *last* records in the cache and not its first. The run now fails unless it misses.
