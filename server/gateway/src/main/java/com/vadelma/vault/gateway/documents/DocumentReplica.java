package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's copy of a document: the committed value, and a Paxos acceptor for the next one. The
 * acceptor's state is JSON in {@code FILE.ballot}. Each method returns once its effect is durable.
 * The acceptor neither promises nor accepts before {@link #startVoting}.
 */
final class DocumentReplica<T> {
  private static final int FORMAT_VERSION = 1;

  /** A ballot, with the value that it proposes in the accept phase. */
  record Proposal(long ballot, byte[] value) {}

  /**
   * An acceptor's answer.
   *
   * @param promisedBallot equals the proposer's ballot if the acceptor agreed
   */
  record Vote(long promisedBallot, @Nullable Proposal accepted, byte[] committed) {}

  private record AcceptorState(
      int formatVersion, long promisedBallot, @Nullable Proposal accepted) {}

  private final DocumentFormat<T> format;
  private final DocumentFile<T> file;
  private final Path stateFile;
  private final List<Consumer<T>> listeners = new CopyOnWriteArrayList<>();
  private volatile T committed;
  private AcceptorState state = new AcceptorState(FORMAT_VERSION, 0, null);
  private boolean isVoting;

  DocumentReplica(DocumentFormat<T> format) throws IOException {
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

  synchronized Vote promiseBallot(long ballot) throws IOException {
    if (isVoting && ballot > state.promisedBallot()) {
      saveState(ballot, state.accepted());
    }
    return createVote();
  }

  synchronized Vote acceptProposal(Proposal proposal) throws IOException {
    if (!isVoting) {
      // Throws instead of returning the current vote, which would count as agreement if this ballot
      // was promised before the start.
      throw new IOException("the " + format.getName() + " acceptor has not caught up");
    }
    if (proposal.ballot() >= state.promisedBallot()) {
      saveState(proposal.ballot(), proposal);
    }
    return createVote();
  }

  /** Adopts a value that a majority has accepted, unless a newer one is already committed. */
  synchronized boolean commitValue(byte[] encoded) throws IOException {
    T value = format.decode(encoded);
    if (format.getVersion(value) <= format.getVersion(committed)) {
      return false;
    }
    file.writeValueDurably(value);
    committed = value;
    listeners.forEach(listener -> listener.accept(value));
    if (isOutdated(state.accepted())) {
      saveState(state.promisedBallot(), state.accepted());
    }
    return true;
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
    file.restoreIfLost(committed);
  }

  synchronized void startVoting() {
    isVoting = true;
  }

  private static long getBallot(@Nullable Proposal proposal) {
    return proposal == null ? 0 : proposal.ballot();
  }

  private boolean isOutdated(@Nullable Proposal proposal) {
    return proposal != null
        && format.getVersion(format.decode(proposal.value())) < format.getVersion(committed);
  }

  private Vote createVote() {
    return new Vote(state.promisedBallot(), state.accepted(), format.encode(committed));
  }

  private void saveState(long promisedBallot, @Nullable Proposal accepted) throws IOException {
    // Replaces the value of an outdated proposal with the committed one, so that no retired key
    // stays on disk.
    Proposal kept =
        isOutdated(accepted)
            ? new Proposal(getBallot(accepted), format.encode(committed))
            : accepted;
    var next = new AcceptorState(FORMAT_VERSION, promisedBallot, kept);
    format.writeProtectedFileDurably(stateFile, Json.toBytes(next));
    state = next;
  }
}
