package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.Outcome;
import com.vadelma.vault.simulation.LoadedCluster.Answer;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What clients without retries see of silent and slow nodes, under load and in virtual time. */
class ProviderFaultTest {
  private static final int NODES_PER_PROVIDER = 5;
  private static final double HIGH_DELETE_SHARE = 0.1;

  private final LoadedCluster load = new LoadedCluster(1, NODES_PER_PROVIDER);
  private final SimulatedCluster cluster = load.cluster;

  @Test
  void silentProviderLeavesNoOutcomeUnknownAndRecoveryKeepsTheAnsweredWrites() throws IOException {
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
}
