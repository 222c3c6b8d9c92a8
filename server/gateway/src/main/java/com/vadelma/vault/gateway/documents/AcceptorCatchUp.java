package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.EventLoopScheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a started gateway vote on changes of the documents once it has caught up. Thread-safe.
 *
 * <p>Paxos assumes that an acceptor remembers its votes, but a gateway cannot tell a restored
 * bundle from a current one. So after each start it first adopts the state of enough peers to
 * include another member of every majority in which it has voted.
 */
final class AcceptorCatchUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AcceptorCatchUp.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final String gatewayName;
  private final List<ReplicatedDocument<?>> documents;
  private final Supplier<GatewayQuorum> quorumSource;
  private final Predicate<String> isReachable;
  private final Runnable completionListener;
  private final Thread thread =
      Thread.ofVirtual()
          .name("acceptor-catch-up")
          .uncaughtExceptionHandler((_, cause) -> EventLoopScheduler.haltProcess(cause))
          .unstarted(this::catchUpUntilDone);
  private volatile boolean isOverridden;
  private volatile boolean isDone;

  /** Transfers the documents only once enough gateways pass {@code isReachable}. */
  AcceptorCatchUp(
      String gatewayName,
      List<ReplicatedDocument<?>> documents,
      Supplier<GatewayQuorum> quorumSource,
      Predicate<String> isReachable,
      Runnable completionListener) {
    this.gatewayName = gatewayName;
    this.completionListener = completionListener;
    this.documents = documents;
    this.quorumSource = quorumSource;
    this.isReachable = isReachable;
  }

  void start() {
    thread.start();
  }

  boolean isDone() {
    return isDone;
  }

  /** Makes a majority that includes this gateway enough to catch up. */
  void overrideQuorum() {
    isOverridden = true;
  }

  private void catchUpUntilDone() {
    try {
      while (true) {
        GatewayQuorum quorum = quorumSource.get();
        long reachableCount =
            quorum.membership().listVoterNames().stream().filter(isReachable).count();
        if (!isEnough(quorum, reachableCount)) {
          Thread.sleep(POLL_INTERVAL);
        } else if (adoptStates(quorum)) {
          documents.forEach(ReplicatedDocument::startVoting);
          completionListener.run();
          isDone = true;
          return;
        } else {
          Thread.sleep(RETRY_INTERVAL);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns false if too few gateways answered, or if they had a newer membership. */
  private boolean adoptStates(GatewayQuorum quorum) {
    for (ReplicatedDocument<?> document : documents) {
      try {
        if (!isEnough(quorum, document.adoptAcceptorStates(quorum))) {
          return false;
        }
        if (isOverridden) {
          document.recordOverrideDurably();
        }
      } catch (IOException | RuntimeException e) {
        LOG.error("Cannot store the peers' votes on the {}: {}", document.getName(), e.toString());
        return false;
      }
    }
    return quorum.membership().equals(quorumSource.get().membership());
  }

  /**
   * Returns whether {@code answerCount} gateways suffice. Unless this gateway is a learner or
   * worker, the count includes it, although its own state may be outdated.
   */
  private boolean isEnough(GatewayQuorum quorum, long answerCount) {
    if (quorum.membership().learnerGateways().contains(gatewayName)
        || quorum.membership().findWorker(gatewayName).isPresent()) {
      // The answers overlap every majority of these voters, and of those before or after one step.
      return quorum.isMajority(answerCount);
    }
    int silentCount = quorum.countVoters() - (int) answerCount;
    // The answers suffice unless the silent gateways and this one form a majority, which could have
    // made a decision that no answer contains.
    return silentCount == 0
        || !quorum.isMajority(silentCount + 1L)
        || (isOverridden && quorum.isMajority(answerCount));
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
