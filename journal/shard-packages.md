# Splitting the shard into packages

## Problem

`shard` was one package of 78 files. `LeaderParts` gave each part any of 21 others, and `LeaderContext` gave 34 files
the record table and the keyring. Nothing showed, or checked, that a request to a provider does not depend on a record.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who seals a page? | Record code seals, and so holds keys. Or the store takes entries, and so holds ids. Or the codec is split from the cipher. | The split. `OutgoingPage` gives opaque plaintext, and a read returns it. A dead page is no longer decoded. |
| Who retires a page? | `PageRetirement` knew both the sweep and the pool, which made the cycle. | `UnreadPages` in the store tracks retirement. `RetiredPages` in `records` takes the entries. |
| One planner call, or several? | The sweep's backlog and the room in the pool change with the leading sweep, and the pad slots with the packing. | Several pure functions in the order of the round. One call would have changed behaviour. |
| Where do the "off" forms go? | Mutation patches need a build for each control. A record of flags leaves the branches in production. | Subclasses in `simulation.controls`, created through `Mechanisms`. The cost is five classes that are not final. |
| `HEDGED_READS` | No control or benchmark used it. | Deleted. |

## Showing that behaviour did not change

A throwaway program hashed every request, with its labels, node and virtual time, of three loads with each mechanism
off, and the client history and event count of 300 simulation seeds, before and after.

- With all mechanisms on, all three request hashes are equal.
- 295 seeds are equal. The other five differ between two runs of the old code as well.
- 10 of 13 controls are equal. The controls of the round floor, decoys and the sweep's order now draw other random
  numbers or send in another order.

The comparison found two reorderings that I had taken for harmless: the backup started before the refill's shuffle
(most seeds differed), and blocked fetches were refused before the listing (16 more).
