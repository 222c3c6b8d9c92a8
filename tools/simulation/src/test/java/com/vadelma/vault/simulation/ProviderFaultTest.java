package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.simulation.LoadedCluster.Answer;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients without retries see of silent and slow nodes, under load and in virtual time. */
class ProviderFaultTest {
  private static final long FOREVER_MILLIS = 60_000;
  private static final double HIGH_DELETE_SHARE = 0.1;

  @Test
  void silentProviderLeavesNoOutcomeUnknownAndRecoveryKeepsTheAnsweredWrites() throws IOException {
    var load = new LoadedCluster(1, 5);
    SimulatedCluster cluster = load.cluster;
    load.runLoad(300, HIGH_DELETE_SHARE);
    List<SimulatedStorageNode> provider = cluster.getProviderNodes(2);
    provider.forEach(node -> node.getProcess().pause());
    load.runLoad(1600, HIGH_DELETE_SHARE);

    assertThat(load.takeAnswers())
        .filteredOn(Answer::isFailure)
        .extracting(Answer::outcome)
        .containsOnly(new Outcome.Refused(Outcome.RefusalCause.PROVIDER_UNAVAILABLE));

    // The crash discards the puts that the paused nodes have not processed.
    cluster.gateways.forEach(SimulatedGateway::crash);
    provider.forEach(SimulatedStorageNode::crash);
    provider.forEach(SimulatedStorageNode::start);
    cluster.recoverGateways();
  }

  @Test
  void outageRightAfterAKeyRotationLeavesNoOutcomeUnknown() {
    var load = new LoadedCluster(1, 3);
    load.runLoad(100, HIGH_DELETE_SHARE);
    load.cluster.rotateKey();
    load.cluster.getProviderNodes(0).forEach(node -> node.getProcess().pause());

    assertThat(load.takeAnswers())
        .extracting(Answer::outcome)
        .doesNotContain(new Outcome.Unknown());
  }

  /** A rejection ends the run with {@link Invariant#PROPOSED_STORE_IS_DECIDED}. */
  @Test
  void sweepAfterAKeyRotationMakesTheDirectoryRejectNoStore() {
    var load = new LoadedCluster(1, 3);
    load.cluster.rotateKey();
    load.runLoad(2500);

    assertThat(load.cluster.directoryChecker.getReleaseCount()).isPositive();
  }

  @Test
  void writesMoveAwayFromTwoPausedNodes() {
    var load = new LoadedCluster(1, 5);
    for (int provider = 0; provider < 4; provider++) {
      load.cluster
          .getProviderNodes(provider)
          .subList(1, 3)
          .forEach(node -> load.pauseNode(node, 1000));
      load.runLoad(1000);
    }

    List<Answer> answers = load.takeAnswers();
    assertThat(answers).noneMatch(Answer::isFailure);
    assertThat(findMaxMillis(answers, Operation.Store.class)).isLessThan(100);
    assertThat(load.cluster.metrics.getCount(Counter.STALLED_EXTENTS)).isPositive();
  }

  @Test
  void backupLeavesDestroyedNodesBeforeTheirPeersPause() {
    var load = new LoadedCluster(1, 4);
    for (int provider = 0; provider < 4; provider++) {
      load.pauseNode(load.cluster.getProviderNodes(provider).get(0), FOREVER_MILLIS);
    }
    load.runLoad(2000);
    long fallbackBatchCount = load.cluster.metrics.getCount(Counter.BACKUP_FALLBACK_BATCHES);
    for (int provider = 0; provider < 4; provider++) {
      load.pauseNode(load.cluster.getProviderNodes(provider).get(1), 500);
    }
    load.runLoad(500);

    List<Answer> answers = load.takeAnswers();
    assertThat(answers).noneMatch(Answer::isFailure);
    assertThat(findMaxMillis(answers, Operation.class)).isLessThan(150);
    assertThat(load.cluster.metrics.getCount(Counter.BACKUP_FALLBACK_BATCHES))
        .isEqualTo(fallbackBatchCount);
  }

  /**
   * The provider has no write quorum, so stores continue only on the log extents that were ready.
   * The load takes 120 to 128 slots, and in about 1 of 150 other runs no more are ready.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void noStoreWaitsForALateProviderWithoutSpareNodes(int provider) {
    var load = new LoadedCluster(1, 3);
    load.cluster
        .getProviderNodes(provider)
        .subList(0, 2)
        .forEach(node -> load.pauseNode(node, 300));
    load.runLoad(100);

    List<Answer> stores =
        load.takeAnswers().stream()
            .filter(answer -> answer.operation() instanceof Operation.Store)
            .toList();
    assertThat(stores).noneMatch(Answer::isFailure);
    assertThat(findMaxMillis(stores, Operation.Store.class)).isLessThan(100);
  }

  @Test
  void pageIsNotUnreadableBecauseAnEmptyNodeAnswersBeforeItsPeersStart() {
    var load = new LoadedCluster(1, 3);
    List<SimulatedStorageNode> provider = load.cluster.getProviderNodes(0);
    provider.forEach(SimulatedStorageNode::crash);
    provider.getFirst().wipeDisk();
    provider.getFirst().start();
    load.runLoad(200);
    provider.forEach(SimulatedStorageNode::start);

    assertThat(load.takeAnswers())
        .filteredOn(answer -> answer.operation() instanceof Operation.Fetch)
        .isNotEmpty()
        .noneMatch(Answer::isFailure);
  }

  private static long findMaxMillis(List<Answer> answers, Class<? extends Operation> type) {
    return answers.stream()
        .filter(answer -> type.isInstance(answer.operation()))
        .mapToLong(answer -> NANOSECONDS.toMillis(answer.latencyNanos()))
        .max()
        .orElseThrow();
  }
}
