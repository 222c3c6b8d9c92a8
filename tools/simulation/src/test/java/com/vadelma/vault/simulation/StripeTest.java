package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.simulation.LoadedCluster.Answer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Striped extents under load, in virtual time. */
class StripeTest {
  private LoadedCluster load;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @CsvSource({"7, 4", "11, 8"})
  void allSharesOfAShardAreOnAsManyNodesAsTheStripeWidth(int nodeCount, int width) {
    startCluster(nodeCount);

    assertThat(
            streamDataExtents()
                .flatMapToInt(extent -> Arrays.stream(extent.getReplicas(0), 0, width))
                .distinct())
        .hasSize(width);
    assertThat(
            streamDataExtents()
                .flatMapToInt(extent -> Arrays.stream(extent.getReplicas(0)))
                .distinct())
        .hasSize(nodeCount);
  }

  @ParameterizedTest
  @CsvSource({"6, 0, 1", "6, 2, 5", "11, 0, 7"})
  void twoDisksOfEachProviderLostUnderLoadLoseNoRecord(
      int nodeCount, int firstIndex, int secondIndex) {
    startCluster(nodeCount);
    load.runLoad(200);
    replaceDisks(firstIndex, secondIndex);
    load.runLoad(300);
    load.takeAnswers();
    cluster.events.runFor(SECONDS.toNanos(20));

    // Only the repaired pieces can make up for these.
    replaceDisks(3, 4);
    assertAllRecordsAreReadable();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void pausedDataNodeFailsNoRequest(int nodeCount) {
    startCluster(nodeCount);
    load.runLoad(200);
    load.pauseNode(cluster.getProviderNodes(0).getFirst(), 2000);
    load.runLoad(2500);

    assertThat(load.takeAnswers())
        .noneMatch(Answer::isFailure)
        .allMatch(answer -> answer.latencyNanos() < MILLISECONDS.toNanos(250));
  }

  @Test
  void providerWithASpareServesWithTwoDataNodesDown() {
    startCluster(7);
    cluster.getProviderNodes(0).subList(0, 2).forEach(SimulatedStorageNode::crash);
    load.runLoad(1000);

    assertThat(load.takeAnswers()).noneMatch(Answer::isFailure);
    assertAllRecordsAreReadable();
  }

  @Test
  void piecesOfAnotherColumnDoNotHideALoss() {
    startCluster(6);
    cluster.events.runFor(SECONDS.toNanos(5));
    Extent extent =
        streamDataExtents()
            .filter(each -> each.getState() == Extent.State.CLOSED)
            .toList()
            .getLast();
    Label extentLabel =
        cluster.names.computeExtentLabel(
            0,
            new ItemId(
                ItemId.KIND_DATA, SimulatedGateway.SHARD, extent.getEpoch(), extent.getNumber()));
    int nodeId = extent.getReplicas(0)[0];
    List<Label> expectedLabels = listLabels(nodeId, extentLabel);
    List<Label> otherLabels = listLabels(extent.getReplicas(0)[1], extentLabel);
    assertThat(otherLabels).isNotEmpty().hasSameSizeAs(expectedLabels);
    long owner = new ShardKeys(SimulatedGateway.SHARD, cluster::getKeyring).getOwner(0);

    SimulatedStorageNode node = cluster.storageNodes.get(nodeId - 1);
    node.handleRequest(new Request.Delete(List.of(extentLabel)), true, _ -> {});
    node.handleRequest(
        new Request.Put(owner, extentLabel, otherLabels, new byte[otherLabels.size()]),
        true,
        _ -> {});
    assertThat(listLabels(nodeId, extentLabel)).hasSameElementsAs(otherLabels);
    cluster.events.runFor(SECONDS.toNanos(5));

    assertThat(listLabels(nodeId, extentLabel)).containsAll(expectedLabels);
  }

  @Test
  void addedNodesWidenNewExtents() {
    startCluster(3);
    for (int count = 0; count < 3; count++) {
      cluster.addStorageNode(0);
    }
    load.runLoad(1500);
    assertThat(load.takeAnswers()).noneMatch(Answer::isFailure);
    assertAllRecordsAreReadable();

    assertThat(streamDataExtents().toList().getLast().getFormat().stripeWidths())
        .containsExactly(4, 1, 1, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void drainEndsWithOrWithoutASpare(int nodeCount) {
    startCluster(nodeCount);
    cluster.drainNode(cluster.storageNodes.getFirst());
    BooleanSupplier isDrained =
        () ->
            cluster.getCommittedDirectory().getPages().getExtents().stream()
                .flatMapToInt(extent -> Arrays.stream(extent.getReplicas(0)))
                .noneMatch(nodeId -> nodeId == 1);

    assertThat(cluster.events.runUntil(SECONDS.toNanos(60), isDrained)).isTrue();
    assertAllRecordsAreReadable();
  }

  private void startCluster(int nodeCount) {
    load = new LoadedCluster(1, nodeCount);
    cluster = load.cluster;
  }

  private Stream<Extent> streamDataExtents() {
    return cluster.getCommittedDirectory().getPages().getExtents().stream()
        .filter(extent -> !extent.getFormat().isLog());
  }

  private List<Label> listLabels(int nodeId, Label extent) {
    var responses = new ArrayList<Response>();
    cluster
        .storageNodes
        .get(nodeId - 1)
        .handleRequest(new Request.ListLabels(extent), true, responses::add);
    cluster.events.runUntil(SECONDS.toNanos(1), () -> !responses.isEmpty());
    return ((Response.Labels) responses.getFirst()).labels();
  }

  private void replaceDisks(int... indexes) {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      for (int index : indexes) {
        SimulatedStorageNode node = cluster.getProviderNodes(provider).get(index);
        node.crash();
        node.wipeDisk();
        node.start();
      }
    }
  }

  private void assertAllRecordsAreReadable() {
    for (int index = 0; index < LoadedCluster.RECORD_COUNT; index++) {
      load.submitOperation(load.createFetch(index));
      cluster.events.runFor(MILLISECONDS.toNanos(1));
    }
    assertThat(load.takeAnswers()).hasSize(LoadedCluster.RECORD_COUNT).noneMatch(Answer::isFailure);
  }
}
