package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.documents.DocumentReplica.Proposal;
import com.vadelma.vault.gateway.documents.DocumentReplica.Vote;
import com.vadelma.vault.gateway.documents.DocumentReplica.VoteMessage;
import com.vadelma.vault.gateway.documents.DocumentReplica.VoterSet;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.PeerMethod;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A small, rarely changed value that every gateway holds in its bundle. Thread-safe.
 *
 * <p>A change is one round of compare-and-swap Paxos among all gateways (promise, accept), followed
 * by a commit. So concurrent changes at different gateways never overwrite each other, and {@link
 * #get} returns only values that are durable on a majority.
 */
public final class ReplicatedDocument<T> implements Supplier<T> {
  private static final int MAX_ATTEMPTS = 8;
  private static final int BACKOFF_MILLIS = 100;

  /** No acceptor promises this ballot, so asking for it only reads the acceptor's state. */
  private static final long READ_BALLOT = 0;

  /** The random low bits of a ballot tell proposers apart. The high bits count rounds. */
  private static final int BALLOT_RANDOM_BITS = 36;

  /** Exceeds the number of changes that a silent gateway can be ahead after an override. */
  private static final long OVERRIDE_VERSION_GAP = 1_000_000;

  /** A commit wraps and unwraps two files, and each command may take 60 s. */
  private static final Duration EXTERNAL_COMMANDS_TIMEOUT = Duration.ofMinutes(4);

  private final DocumentFormat<T> format;
  private final DocumentReplica<T> replica;
  private final Supplier<GatewayQuorum> quorumSource;
  private final PeerMethod<Long, VoteMessage> promiseMethod;
  private final PeerMethod<Proposal, VoteMessage> acceptMethod;
  private final PeerMethod<byte[], Boolean> commitMethod;
  private final PeerMethod<Boolean, Boolean> endOverrideMethod;
  private final List<BiConsumer<T, T>> proposerListeners = new CopyOnWriteArrayList<>();

  ReplicatedDocument(
      DocumentFormat<T> format,
      CallHandlers handlers,
      Supplier<Membership> membership,
      Supplier<GatewayQuorum> quorumSource)
      throws IOException {
    this.format = format;
    this.quorumSource = quorumSource;
    replica = new DocumentReplica<>(format, membership);
    promiseMethod = new PeerMethod<>(format.getName() + ".promise", Long.class, VoteMessage.class);
    acceptMethod =
        new PeerMethod<>(format.getName() + ".accept", Proposal.class, VoteMessage.class);
    commitMethod = new PeerMethod<>(format.getName() + ".commit", byte[].class, Boolean.class);
    endOverrideMethod =
        new PeerMethod<>(format.getName() + ".end-override", Boolean.class, Boolean.class);
    handlers.addHandler(
        endOverrideMethod,
        _ -> {
          replica.setMayLackChanges(false);
          return true;
        });
    handlers.addHandler(promiseMethod, replica::promiseBallot);
    handlers.addHandler(acceptMethod, replica::acceptProposal);
    handlers.addHandler(commitMethod, replica::commitValue);
  }

  /** Returns the newest committed value that this gateway knows. Never blocks. */
  @Override
  public T get() {
    return replica.getCommitted();
  }

  void restoreLostFile() {
    replica.restoreLostFile();
  }

  /** Calls {@code listener} with the current value and with each later one. */
  public void addListener(Consumer<T> listener) {
    replica.addListener(listener);
  }

  /**
   * Calls {@code listener} with the previous and the next value of each change that this gateway
   * commits, before {@link #updateValue} returns. It may block, and throw {@link ProblemException}.
   */
  void addProposerListener(BiConsumer<T, T> listener) {
    proposerListeners.add(listener);
  }

  /**
   * Returns the committed values of the reachable voters and learners, oldest first. Unlike {@link
   * #get}, the last one includes every change that was acknowledged before the call.
   *
   * @throws ProblemException with status 503 if no majority answers
   */
  public List<T> readCommittedValues() {
    GatewayQuorum quorum = quorumSource.get();
    List<Vote> votes = collectVotes(quorum, promiseMethod, READ_BALLOT);
    if (!quorum.isMajority(votes.size())) {
      throw new ProblemException(Problem.NO_QUORUM);
    }
    Stream<Vote> learnerVotes =
        quorum.callLearners(promiseMethod, READ_BALLOT, getRetryTimeout()).stream()
            .flatMap(message -> Stream.ofNullable(replica.resolveVote(message)));
    return Stream.concat(votes.stream(), learnerVotes)
        .map(vote -> format.decode(vote.committed()))
        .sorted(Comparator.comparingLong(format::getVersion))
        .toList();
  }

  /**
   * Applies {@code change} once to the newest value in the cluster. When this returns, the result
   * is durable on a majority of the gateways and in effect on all that are reachable.
   *
   * @param change returns its argument or a value with a higher version, or throws {@link
   *     ProblemException} to refuse
   * @throws ProblemException with status 503 if nothing changed, or 504 if that is unknown
   */
  public synchronized T updateValue(UnaryOperator<T> change) throws InterruptedException {
    long highestBallot = replica.getPromisedBallot();
    for (int attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
      long ballot = createBallotAbove(highestBallot);
      GatewayQuorum quorum = quorumSource.get();
      List<Vote> votes = collectVotes(quorum, promiseMethod, ballot);
      List<Vote> promises = selectAgreeing(votes, ballot);
      if (quorum.isMajority(promises.size())) {
        T current = selectNewestValue(promises);
        if (!isUncommittedMembership(quorum, promises, current)) {
          return proposeChange(quorum, ballot, promises, current, change);
        }
        // The next attempt uses the voters of current.
        replicateValue(quorum, ballot, current);
      }
      if (!quorum.isMajority(votes.size()) && quorum.equals(quorumSource.get())) {
        break;
      }
      highestBallot = votes.stream().mapToLong(Vote::promisedBallot).max().orElse(ballot);
      Thread.sleep(ThreadLocalRandom.current().nextInt(attempt * BACKOFF_MILLIS));
    }
    throw new ProblemException(Problem.NO_QUORUM);
  }

  /**
   * Calls every gateway. One counts as unreachable if its value conflicts with this gateway's, or
   * if it knows that the voters of {@code quorum} have changed: their majorities need not overlap.
   */
  private <Q> List<Vote> collectVotes(
      GatewayQuorum quorum, PeerMethod<Q, VoteMessage> method, Q request) {
    VoterSet voters = VoterSet.fromMembership(quorum.membership());
    return callAcceptors(quorum, method, request).stream()
        .filter(message -> message.voterSet() == null || !message.voterSet().replacesVoters(voters))
        .flatMap(message -> Stream.ofNullable(replica.resolveVote(message)))
        .toList();
  }

  private <Q, R> List<R> callAcceptors(GatewayQuorum quorum, PeerMethod<Q, R> method, Q request) {
    return quorum.callAll(method, request, getRetryTimeout());
  }

  private Duration getRetryTimeout() {
    return format.mayRunExternalCommands() ? EXTERNAL_COMMANDS_TIMEOUT : Duration.ZERO;
  }

  private static long createBallotAbove(long ballot) {
    return ((ballot >>> BALLOT_RANDOM_BITS) + 1) << BALLOT_RANDOM_BITS
        | ThreadLocalRandom.current().nextLong(1L << BALLOT_RANDOM_BITS);
  }

  private static List<Vote> selectAgreeing(List<Vote> votes, long ballot) {
    return votes.stream().filter(vote -> vote.promisedBallot() == ballot).toList();
  }

  /**
   * Returns the newest of the committed values and the last accepted one. The committed values are
   * needed because a gateway that joined later has accepted nothing.
   */
  private T selectNewestValue(List<Vote> promises) {
    Comparator<T> byVersion = Comparator.comparingLong(format::getVersion);
    T committed =
        promises.stream().map(vote -> format.decode(vote.committed())).max(byVersion).orElseThrow();
    Stream<byte[]> latestAccepted =
        promises.stream()
            .map(Vote::accepted)
            .filter(Objects::nonNull)
            .filter(proposal -> !format.hasConflict(format.decode(proposal.value()), committed))
            .max(Comparator.comparingLong(Proposal::ballot))
            .map(Proposal::value)
            .stream();
    return Stream.concat(Stream.of(committed), latestAccepted.map(format::decode))
        .max(byVersion)
        .orElseThrow();
  }

  /** Returns whether a gateway without a vote in {@code votes} may hold unknown changes. */
  private static boolean mayLackChanges(GatewayQuorum quorum, List<Vote> votes) {
    return votes.size() < quorum.membership().gateways().size()
        && votes.stream().anyMatch(Vote::mayLackChanges);
  }

  /**
   * Returns whether {@code value} is a membership that {@code promises} do not show as committed on
   * a majority. A change on top of it could leave two sets of voters with disjoint majorities.
   */
  private boolean isUncommittedMembership(GatewayQuorum quorum, List<Vote> promises, T value) {
    return value instanceof Membership membership
        && !quorum.isMajority(
            promises.stream()
                .map(vote -> format.decode(vote.committed()))
                .filter(committed -> format.getVersion(committed) == membership.version())
                .count());
  }

  private T proposeChange(
      GatewayQuorum quorum, long ballot, List<Vote> promises, T current, UnaryOperator<T> change) {
    T next;
    try {
      next = change.apply(current);
    } catch (ProblemException refusal) {
      // Commits the current value before it refuses. The refusal may depend on an interrupted
      // change, such as a revocation, which must then take effect.
      replicateValue(quorum, ballot, current);
      throw refusal;
    }
    boolean mayLackChanges = mayLackChanges(quorum, promises);
    // The silent gateway's changes must neither tie with this one nor replace it.
    boolean skipsVersions = mayLackChanges && format.getVersion(next) > format.getVersion(current);
    T proposed = skipsVersions ? format.skipVersions(next, OVERRIDE_VERSION_GAP) : next;
    replicateValue(quorum, ballot, proposed);
    if (promises.size() == quorum.countVoters()
        && promises.stream().anyMatch(Vote::mayLackChanges)
        && (skipsVersions || !mayLackChanges)) {
      // No gateway has a higher version: all voters promised, and the gap covers any non-voter.
      quorum.callAll(endOverrideMethod, true);
    }
    proposerListeners.forEach(listener -> listener.accept(current, proposed));
    return proposed;
  }

  private void replicateValue(GatewayQuorum quorum, long ballot, T value) {
    byte[] encoded = format.encode(value);
    List<Vote> votes = collectVotes(quorum, acceptMethod, new Proposal(ballot, encoded));
    if (!quorum.isMajority(selectAgreeing(votes, ballot).size())
        || !quorum.isMajority(callAcceptors(quorum, commitMethod, encoded).size())) {
      throw new ProblemException(
          Problem.OUTCOME_UNKNOWN,
          "A gateway failed or another change interfered, so this change may or may not take"
              + " effect. Repeat the command.");
    }
  }

  /** Merges the reachable acceptors' states into this one, and returns how many answered. */
  int adoptAcceptorStates(GatewayQuorum quorum) throws IOException {
    List<Vote> votes = collectVotes(quorum, promiseMethod, READ_BALLOT);
    for (Vote vote : votes) {
      replica.adoptVote(vote);
    }
    if (mayLackChanges(quorum, votes)) {
      replica.setMayLackChanges(true);
    }
    // Encodes each value again, because releases differ in how they encode equal values.
    Map<ByteBuffer, Long> countsByValue =
        votes.stream()
            .map(vote -> ByteBuffer.wrap(format.encode(format.decode(vote.committed()))))
            .collect(Collectors.groupingBy(value -> value, Collectors.counting()));
    for (var entry : countsByValue.entrySet()) {
      if (quorum.isMajority(entry.getValue())) {
        replica.replaceDamagedValue(entry.getKey().array());
      }
    }
    return votes.size();
  }

  /** Records that the catch-up may have heard from too few gateways. */
  void recordOverrideDurably() throws IOException {
    replica.setMayLackChanges(true);
  }

  void startVoting() {
    replica.startVoting();
  }

  String getName() {
    return format.getName();
  }

  long getVersion() {
    return format.getVersion(get());
  }

  byte[] encodeValue() {
    return format.encode(get());
  }

  boolean hasConflict(byte[] encoded) {
    return replica.hasConflict(format.decode(encoded));
  }

  @Nullable String getWriteFailure() {
    return replica.getWriteFailure();
  }

  void commitValue(byte[] encoded) throws IOException {
    replica.commitValue(encoded);
  }
}
