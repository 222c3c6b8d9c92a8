package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.consensus.GroupStatus.Role;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * What a member tells its peers about itself.
 *
 * @param isLogKnown false while the member scans its disk; the other fields then mean nothing
 * @param members the Raft configuration; empty if the member has none
 * @param oldMembers the other half of a joint configuration; usually empty
 * @param isConfigurationStable whether {@code members} is committed and not joint
 * @param isLeaderSilent whether the member has received no append request for its silence timeout
 * @param thresholdTerm the term of the member's {@link VoteThreshold}
 * @param thresholdIndex its index
 */
public record MemberState(
    boolean isLogKnown,
    Role role,
    long term,
    long lastTerm,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    @Nullable String leader,
    List<String> members,
    List<String> oldMembers,
    boolean isConfigurationStable,
    boolean isLeaderSilent,
    long thresholdTerm,
    long thresholdIndex) {
  private static final int MAX_APPLY_LAG = 500;

  /** The last entry of an empty log. */
  static final TermIndex NO_ENTRY = TermIndex.valueOf(0, -1);

  public static final MemberState UNKNOWN =
      new MemberState(
          false, Role.WAITING, 0, 0, -1, -1, -1, null, List.of(), List.of(), false, false, 0, -1);

  /** The state of a gateway that does not host the group. */
  public static final MemberState EMPTY =
      createWaiting(0, NO_ENTRY, List.of(), List.of(), NO_ENTRY);

  static MemberState createWaiting(
      long term,
      TermIndex lastEntry,
      List<String> members,
      List<String> oldMembers,
      TermIndex threshold) {
    return new MemberState(
        true,
        Role.WAITING,
        term,
        lastEntry.getTerm(),
        lastEntry.getIndex(),
        -1,
        -1,
        null,
        members,
        oldMembers,
        false,
        false,
        threshold.getTerm(),
        threshold.getIndex());
  }

  /** Returns this waiting member's state in {@code newTerm}. */
  public MemberState withTerm(long newTerm) {
    return createWaiting(newTerm, getLastEntry(), members, oldMembers, getVoteThreshold());
  }

  public boolean hasAppliedNearly(long index) {
    return appliedIndex >= index - MAX_APPLY_LAG;
  }

  public TermIndex getLastEntry() {
    return TermIndex.valueOf(lastTerm, lastIndex);
  }

  public TermIndex getVoteThreshold() {
    return TermIndex.valueOf(thresholdTerm, thresholdIndex);
  }
}
