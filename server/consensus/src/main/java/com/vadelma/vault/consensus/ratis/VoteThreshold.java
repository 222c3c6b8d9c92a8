package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.common.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The last entry that a candidate must have to get this member's vote, or to ask for votes itself.
 *
 * <p>Raft assumes that a member remembers what it acknowledged. A rolled-back, wiped or damaged
 * disk breaks that, and cannot always be detected, so after every start the threshold is raised to
 * the greatest last entry of enough peers to include every entry that this member helped to commit.
 *
 * <p>That entry may be uncommitted and disappear from every log, so the threshold can be lowered
 * again, but not below its <em>minimum</em>, which covers the entries that this member is known to
 * have lost. journal/vote-threshold.md has the safety argument.
 *
 * <pre>
 * file: | version (4) = 1 | term (8) | index (8) | CRC-32C of the preceding bytes (4) |
 * </pre>
 *
 * <p>The member's thread writes the threshold; any thread may read it. Its file and the command
 * that overrides it have the name "vote-floor". The minimum is in "vote-floor-minimum".
 */
public final class VoteThreshold {
  private static final int VERSION = 1;
  private static final int FILE_BYTES = 24;

  private final Path file;
  private final Path minimumFile;
  private volatile TermIndex threshold;
  private TermIndex minimum;

  /**
   * Reads {@code file}. A missing or damaged one is no threshold, since the peers supply another.
   */
  public VoteThreshold(Path file) throws IOException {
    this.file = file;
    minimumFile = file.resolveSibling(file.getFileName() + "-minimum");
    threshold = readEntry(file);
    minimum = readEntry(minimumFile);
  }

  private static TermIndex readEntry(Path file) throws IOException {
    if (Files.exists(file) && Files.size(file) == FILE_BYTES) {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
      TermIndex stored = TermIndex.valueOf(content.getLong(4), content.getLong(12));
      if (content.equals(ByteBuffer.wrap(encodeThreshold(stored)))) {
        return stored;
      }
    }
    return MemberState.NO_ENTRY;
  }

  TermIndex getEntry() {
    return threshold;
  }

  public boolean admitsCandidate(TermIndex lastEntry) {
    return lastEntry.compareTo(threshold) >= 0;
  }

  public void raiseDurably(TermIndex entry) throws IOException {
    if (entry.compareTo(threshold) > 0) {
      writeThreshold(entry);
    }
  }

  /**
   * Raises the threshold and its minimum, because this member has lost entries up to {@code entry}.
   */
  public void raiseMinimumDurably(TermIndex entry) throws IOException {
    if (entry.compareTo(minimum) > 0) {
      writeMinimum(entry);
    }
    raiseDurably(entry);
  }

  /**
   * Lowers the threshold to the greater of {@code entry} and the minimum, and returns whether it
   * changed.
   */
  public boolean lowerDurably(TermIndex entry) throws IOException {
    TermIndex target = entry.compareTo(minimum) > 0 ? entry : minimum;
    if (admitsCandidate(target)) {
      return false;
    }
    writeThreshold(target);
    return true;
  }

  /** Sets the threshold to {@code entry}, even if that is below the minimum. */
  public void replaceDurably(TermIndex entry) throws IOException {
    if (entry.compareTo(minimum) < 0) {
      writeMinimum(entry);
    }
    writeThreshold(entry);
  }

  private void writeMinimum(TermIndex entry) throws IOException {
    DurableFiles.writeAtomically(minimumFile, encodeThreshold(entry));
    minimum = entry;
  }

  private void writeThreshold(TermIndex entry) throws IOException {
    DurableFiles.writeAtomically(file, encodeThreshold(entry));
    threshold = entry;
  }

  @Override
  public String toString() {
    return threshold.toString();
  }

  /** Returns the state with the most recent log among {@code states} that has a configuration. */
  public static MemberState findNewestState(Map<String, MemberState> states) {
    return states.values().stream()
        .filter(state -> !state.members().isEmpty())
        .max(Comparator.comparing(MemberState::getLastEntry))
        .orElse(MemberState.EMPTY);
  }

  /**
   * Returns the gateways whose state is still needed; empty if {@code states} suffice.
   *
   * <p>The newest known configuration may be outdated. Enough of its members must therefore answer
   * to include one that holds any later configuration. A member that has lost or deleted its log
   * does not count, and if too few members count, any gateway may hold the latest entries.
   *
   * @param states the known states by gateway name, that of {@code self} included
   * @param gateways all gateways; a group is new only if none of them knows it
   */
  public static Set<String> findAwaitedPeers(
      String self, Map<String, MemberState> states, Set<String> gateways) {
    MemberState newest = findNewestState(states);
    Set<String> awaited = new TreeSet<>();
    if (newest.members().isEmpty()) {
      awaited.addAll(gateways);
    }
    for (List<String> members : List.of(newest.members(), newest.oldMembers())) {
      // How many other members may be silent. A committed entry is on size / 2 + 1 members, and one
      // of them other than this member, which may have lost it, must answer.
      int toleratedCount = members.size() / 2 - (members.contains(self) ? 1 : 0);
      if (members.stream().filter(member -> !states.containsKey(member)).count() > toleratedCount) {
        awaited.addAll(members);
      } else if (members.stream()
              .filter(
                  member ->
                      !member.equals(self) && !confirmsNewestState(states.get(member), newest))
              .count()
          > toleratedCount) {
        awaited.addAll(gateways);
      }
    }
    // Also waits for any current leader, which may still count an acknowledgement that this member
    // has lost.
    for (MemberState state : states.values()) {
      if (state.leader() != null && state.term() >= newest.term()) {
        awaited.add(state.leader());
      }
    }
    awaited.removeAll(states.keySet());
    return awaited;
  }

  /**
   * Returns whether {@code state} shows that its member knows nothing after {@code newest}. A
   * removed member has no log, and one that was added again has a threshold above its partial log.
   */
  private static boolean confirmsNewestState(@Nullable MemberState state, MemberState newest) {
    return state != null
        && state.lastIndex() >= 0
        && state.getVoteThreshold().compareTo(newest.getLastEntry()) <= 0;
  }

  private static byte[] encodeThreshold(TermIndex entry) {
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
    content.putInt(VERSION).putLong(entry.getTerm()).putLong(entry.getIndex());
    var checksum = new CRC32C();
    checksum.update(content.array(), 0, content.position());
    return content.putInt((int) checksum.getValue()).array();
  }
}
