# Why the vote threshold loses no committed entry

Log entries are ordered by (term, index). A *loss* is any event after which a member's log lacks an entry that it acknowledged: a wiped,
restored or damaged disk. An unsynced entry was never acknowledged, so a power cut is no loss.

## Procedure

At each start, for each shard, a gateway:

1. asks the other members for their term and their last log entry;
2. waits for both others with 3 replicas, or for three of the four others and any known leader with 5. If no leader with a majority answers and a gateway
   that may lead is silent, it also waits until the others have skipped a million terms, which it announces after 3 s;
3. waits for all gateways if too many of those members have no Raft log, or a threshold above every reported log entry. Such a member
   may have been removed, and any gateway may then hold the group's latest log entries;
4. stores the greatest last log entry as its *threshold*, and takes the highest term as one in which it has already voted;
5. neither votes for a candidate whose Raft log is below the threshold, nor stands for election while its own is.

A replica that reopens, as after a full disk, does the same if its Raft log has become shorter.

The threshold may be an uncommitted log entry that later disappears. If every gateway reports twice that its Raft log is below the threshold,
the member lowers it to the greatest of those logs. A member that has detected a loss of log entries, or started without any, keeps a threshold that covers them.

## Claim

Let the leader L commit the entry `e` in its own term with the majority Q. Ratis commits only what the leader has synced, so L is in Q.
Earlier entries commit with such an entry. If one member K of Q has no loss while it is needed as the holder of `e`, and nobody uses the override,
every later leader has `e`.

| Replicas | Size of Q | Members of Q that may lose `e` |
| --- | --- | --- |
| 3 | 2 | 1 |
| 5 | 3 | 1; or 2, within the limits at the end |

## Argument

Raft's proof needs one fact about Q: none of its members votes, in a later term, for a candidate whose last entry is below `e`. Every
electing majority contains a member of Q. By induction over terms, a log whose last entry is at least `e` contains `e`. A member that has
`e` refuses such a candidate by Raft's own rule. So it remains to show that a member M that has lost `e` votes only with a threshold of at least `e`.

1. **Each loss is followed by a new threshold before M votes.** While Ratis is open it compares candidates with the last entry in memory,
   which damage to the disk does not change. It reads the disk only when it opens. The first opening in a process always asks the peers. A later one asks
   them if the repaired log ends below the index that was synced at the closing, and M acknowledged nothing above that index.
2. **That threshold is at least `e`.** M uses only reports that it requested after the loss, and takes their greatest last entry.
   - With three replicas both others answer, so K does. If K is L, it had `e` before M did. If M is L, K had `e` before the commit, which preceded M's loss.
   - With five replicas three of the four others answer, so at least one other member of Q does. If `e` was committed before the loss, that member reports
     at least `e`.
   - L may be silent and still be collecting acknowledgements. Let T be the highest term of M's first sufficient reports. A majority elected L, so its term is at most T,
     unless a second loss hides some elections; T + G exceeds it even then, with G = 1,000,000. While a possible leader is silent, M waits for one of two proofs:
     - A leader of T or later reports, and a majority runs in its term. Then no later leader exists, and its log has every entry that L can still commit.
     - Each possible Q has a member that reports at least T + G. That member refuses L, and has reported what it took from L. After 3 s M reports T + G, which members without a leader adopt.

     A member whose Ratis is closed adopts a term in memory, and stores it when it opens. If it restarts before that, it passes this step itself.
   - Reports include entries that are only in memory, because L may count M's acknowledgement before its own sync ends.
3. **Lowering keeps it at least `e`.** M lowers its threshold only to the greatest last entry in a round of reports from all gateways, which must include all members of the newest
   configuration and both halves of a joint one. K is among them. Its report can precede its receipt of `e`, but then L still has `e` and reports it, unless
   L commits and loses `e` within that round. The value comes from a second round, which starts after the first has ended, and so after K received `e`.
4. **M casts no second vote in a term.** It takes the highest reported term as one in which it has voted. With three replicas the candidate reports.
   With more, a candidate counts only a vote that M has repeated after a majority voted, so a member of that majority reports the term.

The minimum of a threshold is not needed for the claim. It keeps a member that knows of its own loss from voting when K has lost `e` too.

## Progress

Suppose that all gateways run and a majority of the members have a log and no loss. Their minimums do not exceed the greatest log, so after two
rounds their thresholds do not either, and they can elect its holder. Its first entry has a higher term than every threshold.

## Limits

- With five replicas and two losses in Q, step 2 holds only if K answers, and has `e` by then.
- A second reader, a model that wrote none of the code, confirmed the argument for three replicas. For five it found [two gaps](bugs/N-five-replica-votes.md), which steps 2 and 4 now cover.
- If all of Q lose `e`, Raft may elect a leader without it. That leader compares its directory with the backup at the providers before it serves,
  and refuses with `recovery_required` if the backup is newer. The backup has every acknowledged delete, and all but the last second of stores.
- A threshold is not lowered while any gateway is silent, even one without a replica of the shard, unless it is drained; see [the bug](bugs/N-silent-gateway-keeps-threshold.md).
