# The first rounds after a pause showed the size of the fetch that ended it

## Found by
A model that read the code for the oblivious engine's leakage suite. The suite's run `volumes` then confirmed it.

## Symptom
A chart of 64 uncached blocks arrived at an idle shard, and its first round had 80 reading steps. The same chart from the cache got 8. So every fetch
of over 8 missed blocks that found its shard idle showed their number within 25%, which constant rounds exist to hide. So did the blocks that waited at
the end of a provider's outage, which that provider can cause.

## Cause
`RoundSizer` measured its intervals by the clock, but its means per call, and nobody calls it during a pause. The first call after one found
"a second of backlog" with one round delay in it, and took the waiting blocks for the mean. The period of 30 s had the same fault, if it had begun just before the pause.

## Fix
The sizer's clock advances only with its calls.

## Test
`RoundSizerTest.chartAfterAPauseDoesNotChangeTheRounds`, whose four cases fail without the fix, and the runs `volumes` and `faulty-volumes` of `ObliviousnessSuiteTest`.

## Cost
A shard that was busy before a pause keeps that size of round for up to 30 s of later use, however long the pause was.
