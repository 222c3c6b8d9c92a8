package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.ChecksummedFiles;
import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One gateway's copy of a document: the committed value, and a Paxos acceptor for the next one. The
 * acceptor's state is JSON in {@code FILE.ballot}. Each method returns once its effect is durable.
 * The acceptor neither promises nor accepts before {@link #startVoting}.
 */
final class DocumentReplica<T> {
  private static final Logger LOG = LoggerFactory.getLogger(DocumentReplica.class);
  private static final int FORMAT_VERSION = ChecksummedFiles.FORMAT_VERSION;

  /** The most bytes of values that fit into a message between gateways in Base64. */
  private static final int MAX_VOTE_BYTES = 12 << 20;

  /** A ballot, with the value that it proposes in the accept phase. */
  record Proposal(long ballot, byte[] value) {}

  /**
   * An acceptor's answer.
   *
   * @param promisedBallot equals the proposer's ballot if the acceptor agreed
   * @param mayLackChanges whether a gateway that has been silent since an override may hold changes
   *     that the acceptor lacks
   */
  record Vote(
      long promisedBallot, @Nullable Proposal accepted, byte[] committed, boolean mayLackChanges) {}

  /**
   * A {@link Vote} as it is sent.
   *
   * @param committed null if the message has no room for it
   * @param voterSet that of the acceptor's committed membership
   */
  record VoteMessage(
      long promisedBallot,
      @Nullable Proposal accepted,
      byte @Nullable [] committed,
      long committedVersion,
      boolean mayLackChanges,
      @Nullable VoterSet voterSet) {}

  /** The voters of one version of the membership. */
  record VoterSet(long membershipVersion, Set<String> names) {
    static VoterSet fromMembership(Membership membership) {
      return new VoterSet(membership.version(), Set.copyOf(membership.listVoterNames()));
    }

    boolean replacesVoters(VoterSet other) {
      return membershipVersion > other.membershipVersion && !names.equals(other.names);
    }
  }

  private record AcceptorState(
      int formatVersion,
      long promisedBallot,
      @Nullable Proposal accepted,
      boolean mayLackChanges) {}

  private final DocumentFormat<T> format;
  private final DocumentFile<T> file;
  private final Path stateFile;
  private final Supplier<Membership> membership;
  private final List<Consumer<T>> listeners = new CopyOnWriteArrayList<>();
  private volatile T committed;
  private AcceptorState state = new AcceptorState(FORMAT_VERSION, 0, null, false);
  private boolean isVoting;
  private boolean isDurable = true;

  /** Whether the state file holds an outdated value, which may include a retired key. */
  private boolean isStateOutdated;

  private volatile @Nullable String writeFailure;

  DocumentReplica(DocumentFormat<T> format, Supplier<Membership> membership) throws IOException {
    this.membership = membership;
    this.format = format;
    file = new DocumentFile<>(format);
    committed = file.readValue();
    stateFile =
        format
            .getFile()
            .resolveSibling(format.getFile().getFileName() + GatewayConfig.BALLOT_SUFFIX);
    if (Files.exists(stateFile)) {
      state = Json.fromBytes(format.readProtectedFile(stateFile), AcceptorState.class);
      ConfigFiles.checkFormatVersion(stateFile, state.formatVersion(), FORMAT_VERSION);
      isStateOutdated = isOutdated(state.accepted());
    }
  }

  T getCommitted() {
    return committed;
  }

  synchronized long getPromisedBallot() {
    return state.promisedBallot();
  }

  synchronized void addListener(Consumer<T> listener) {
    listeners.add(listener);
    listener.accept(committed);
  }

  synchronized VoteMessage promiseBallot(long ballot) throws IOException {
    if (isVoting && ballot > state.promisedBallot()) {
      saveState(ballot, state.accepted());
    }
    return createVote();
  }

  synchronized VoteMessage acceptProposal(Proposal proposal) throws IOException {
    if (!isVoting) {
      // Throws instead of returning the current vote, which would count as agreement if this ballot
      // was promised before the start.
      throw new IOException("the " + format.getName() + " acceptor has not caught up");
    }
    if (proposal.ballot() >= state.promisedBallot()) {
      checkNoConflict(format.decode(proposal.value()));
      saveState(proposal.ballot(), proposal);
    }
    return createVote();
  }

  /** Adopts a value that a majority has accepted, unless a newer one is already committed. */
  synchronized boolean commitValue(byte[] encoded) throws IOException {
    T value = format.decode(encoded);
    checkNoConflict(value);
    boolean isNewer = format.getVersion(value) > format.getVersion(committed);
    if (isNewer) {
      applyValue(value);
    }
    completeWrites();
    return isNewer;
  }

  /**
   * Adopts the value of a majority if this replica has another one with the same version. Files of
   * releases before 0.4.0 have no checksum, so this is the only evidence of their damage.
   */
  synchronized void replaceDamagedValue(byte[] majorityEncoding) throws IOException {
    T value = format.decode(majorityEncoding);
    if (format.getVersion(value) == format.getVersion(committed)
        && format.hasOtherContent(value, committed)) {
      LOG.warn("{} differs from the file of most gateways; replacing it", format.getFile());
      applyValue(value);
      completeWrites();
    }
  }

  private void applyValue(T value) throws IOException {
    if (format.appliesBeforeDurable()) {
      isDurable = false;
    } else {
      writeValue(value);
    }
    committed = value;
    isStateOutdated = isOutdated(state.accepted());
    listeners.forEach(listener -> listener.accept(value));
  }

  private void completeWrites() throws IOException {
    if (!isDurable) {
      writeValue(committed);
    }
    if (isStateOutdated) {
      saveState(state.promisedBallot(), state.accepted());
    }
  }

  private void writeValue(T value) throws IOException {
    try {
      file.writeValueDurably(value);
      isDurable = true;
      writeFailure = null;
    } catch (IOException | RuntimeException e) {
      writeFailure = "it cannot write " + format.getFile().getFileName() + " in its bundle";
      throw e;
    }
  }

  /** Returns null unless the last write of the committed value has failed. */
  @Nullable String getWriteFailure() {
    return writeFailure;
  }

  boolean hasConflict(T value) {
    return format.hasConflict(value, committed);
  }

  private void checkNoConflict(T value) throws IOException {
    if (hasConflict(value)) {
      throw new IOException(
          "the received " + format.getName() + " conflicts with " + format.getFile());
    }
  }

  /**
   * Returns the vote in {@code message}. Returns null if its committed value conflicts with this
   * replica's, or is omitted and newer.
   */
  @Nullable Vote resolveVote(VoteMessage message) {
    byte[] encoded = message.committed();
    T local = committed;
    if (encoded == null
        ? message.committedVersion() > format.getVersion(local)
        : hasConflict(format.decode(encoded))) {
      return null;
    }
    return new Vote(
        message.promisedBallot(),
        message.accepted(),
        encoded == null ? format.encode(local) : encoded,
        message.mayLackChanges());
  }

  /** Takes over whatever is newer in another acceptor's state. */
  synchronized void adoptVote(Vote vote) throws IOException {
    commitValue(vote.committed());
    boolean hasNewerProposal = getBallot(vote.accepted()) > getBallot(state.accepted());
    if (hasNewerProposal || vote.promisedBallot() > state.promisedBallot()) {
      saveState(
          Math.max(vote.promisedBallot(), state.promisedBallot()),
          hasNewerProposal ? vote.accepted() : state.accepted());
    }
  }

  synchronized void restoreLostFile() {
    if (isDurable) {
      file.restoreIfLost(committed);
    }
    try {
      completeWrites();
    } catch (IOException e) {
      LOG.debug("Cannot write {}: {}", format.getFile(), e.toString());
    }
  }

  synchronized void startVoting() {
    isVoting = true;
  }

  /** Sets {@link Vote#mayLackChanges} in all later votes, also after a restart. */
  synchronized void setMayLackChanges(boolean mayLackChanges) throws IOException {
    if (mayLackChanges != state.mayLackChanges()) {
      saveState(state.promisedBallot(), state.accepted(), mayLackChanges);
    }
  }

  private static long getBallot(@Nullable Proposal proposal) {
    return proposal == null ? 0 : proposal.ballot();
  }

  private boolean isOutdated(@Nullable Proposal proposal) {
    if (proposal == null) {
      return false;
    }
    T value = format.decode(proposal.value());
    return format.getVersion(value) < format.getVersion(committed) || hasConflict(value);
  }

  private VoteMessage createVote() {
    byte[] encoded = format.encode(committed);
    Proposal accepted = state.accepted();
    boolean hasRoom =
        accepted == null || accepted.value().length + encoded.length <= MAX_VOTE_BYTES;
    return new VoteMessage(
        state.promisedBallot(),
        accepted,
        hasRoom ? encoded : null,
        format.getVersion(committed),
        state.mayLackChanges(),
        VoterSet.fromMembership(membership.get()));
  }

  private void saveState(long promisedBallot, @Nullable Proposal accepted) throws IOException {
    saveState(promisedBallot, accepted, state.mayLackChanges());
  }

  private void saveState(long promisedBallot, @Nullable Proposal accepted, boolean mayLackChanges)
      throws IOException {
    // Replaces the value of an outdated proposal with the committed one, so that no retired key
    // stays on disk.
    Proposal kept =
        isOutdated(accepted)
            ? new Proposal(getBallot(accepted), format.encode(committed))
            : accepted;
    var next = new AcceptorState(FORMAT_VERSION, promisedBallot, kept, mayLackChanges);
    format.writeProtectedFileDurably(stateFile, Json.toBytes(next));
    state = next;
    isStateOutdated = false;
  }
}
