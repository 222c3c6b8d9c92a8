package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.simulation.LoadedCluster.Answer;
import com.vadelma.vault.testing.ExpectedFailure;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All replicas of some extents are down, while their provider has three other nodes. */
class UnreachableExtentTest {
  private final LoadedCluster load =
      new LoadedCluster(1, 6, cluster -> cluster.limitMachineCount(3));
  private final SimulatedCluster cluster = load.cluster;
  private final PageTable pages = cluster.getCommittedDirectory().getPages();
  private final Extent unreachableExtent;
  private final List<SimulatedStorageNode> replicas;

  UnreachableExtentTest() {
    unreachableExtent =
        pages.getDataExtents().stream()
            .filter(extent -> extent.getState() == Extent.State.CLOSED)
            .toList()
            .getLast();
    replicas =
        Arrays.stream(unreachableExtent.getReplicas(0))
            .mapToObj(id -> cluster.storageNodes.get(id - 1))
            .toList();
    replicas.forEach(SimulatedStorageNode::crash);
  }

  @Test
  void unreachablePadsAreDropped() {
    assertThat(hasUnusedPads()).isTrue();
    cluster.events.runFor(SECONDS.toNanos(6));
    assertThat(hasUnusedPads()).isFalse();
  }

  @Test
  void outageOfTheWholeProviderDropsNoPads() {
    cluster.getProviderNodes(0).forEach(SimulatedStorageNode::crash);
    cluster.events.runFor(SECONDS.toNanos(10));
    assertThat(hasUnusedPads()).isTrue();
  }

  @Test
  void laterExtentsAreReleasedInOrderAndRecordsReturnWithTheReplicas() {
    cluster.events.runFor(SECONDS.toNanos(6));
    cluster.rotateKey();
    cluster.events.runFor(SECONDS.toNanos(10));
    long firstLaterExtent =
        pages.getDataExtents().stream()
                .filter(Extent::isPinned)
                .mapToLong(Extent::getNumber)
                .reduce(unreachableExtent.getNumber(), Math::max)
            + 1;

    var seenNumbers = new TreeSet<Long>();
    for (int step = 0; step < 100; step++) {
      load.runLoad(50);
      List<Long> numbers =
          pages.getDataExtents().stream()
              .map(Extent::getNumber)
              .filter(number -> number >= firstLaterExtent)
              .toList();
      seenNumbers.addAll(numbers);
      assertThat(numbers)
          .as("data extents without a gap")
          .containsExactlyElementsOf(seenNumbers.tailSet(numbers.getFirst()));
    }
    assertThat(pages.findDataExtentFrom(firstLaterExtent).getNumber())
        .isGreaterThan(seenNumbers.first());
    assertThat(unreachableExtent.getState()).isEqualTo(Extent.State.FENCED);

    load.takeAnswers();
    replicas.forEach(SimulatedStorageNode::start);
    waitUntil(() -> pages.getQuarantinedPageCount() == 0, 2);
    waitUntil(() -> unreachableExtent.getState() == Extent.State.RELEASED, 5);
    load.runLoad(500);
    assertThat(load.takeAnswers()).noneMatch(Answer::isFailure);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void silentReplicasDelayNoLaterFetch(boolean rotatesKey) {
    replicas.forEach(SimulatedStorageNode::start);
    cluster.events.runFor(SECONDS.toNanos(1));
    load.runLoad(2000);
    replicas.forEach(node -> node.getProcess().pause());
    if (rotatesKey) {
      // The sweep then reads every page, so all the unreadable ones are quarantined within 5 s.
      cluster.rotateKey();
    }
    load.runLoad(5000);
    load.takeAnswers();

    load.runLoad(2000);

    assertThat(load.takeAnswers())
        .allMatch(answer -> answer.latencyNanos() < MILLISECONDS.toNanos(250))
        .filteredOn(Answer::isFailure)
        .extracting(Answer::outcome)
        .containsOnly(new Outcome.Refused(Outcome.RefusalCause.PAGE_UNREADABLE));
  }

  /** No request has read the unreachable pages yet, so none is quarantined. */
  @Test
  void firstFetchesAfterALastingOutageAreRefusedPromptly() {
    cluster.events.runFor(SECONDS.toNanos(6));

    load.runLoad(500);

    assertThat(load.takeAnswers())
        .allMatch(answer -> answer.latencyNanos() < MILLISECONDS.toNanos(250))
        .filteredOn(Answer::isFailure)
        .extracting(Answer::outcome)
        .containsOnly(new Outcome.Refused(Outcome.RefusalCause.PAGE_UNREADABLE));
  }

  /** Like the erasure deadline, a key rotation makes every existing extent due. */
  @Test
  @ExpectedFailure(issue = "H11", message = "due extents that have a running replica")
  void quarantinedPagesPinNoReachableExtent() {
    int[] crashedIds = Arrays.stream(unreachableExtent.getReplicas(0)).sorted().toArray();
    List<Extent> reachableExtents =
        pages.getDataExtents().stream()
            .filter(
                extent ->
                    Arrays.stream(extent.getReplicas(0))
                        .anyMatch(id -> Arrays.binarySearch(crashedIds, id) < 0))
            .toList();
    cluster.events.runFor(SECONDS.toNanos(6));
    cluster.rotateKey();

    cluster.events.runFor(SECONDS.toNanos(30));

    assertThat(pages.getQuarantinedPageCount()).isPositive();
    assertThat(
            reachableExtents.stream()
                .filter(extent -> extent.getState() != Extent.State.RELEASED)
                .count())
        .as("due extents that have a running replica, of %d", reachableExtents.size())
        .isZero();
  }

  private boolean hasUnusedPads() {
    return IntStream.range(0, unreachableExtent.getCapacity())
        .anyMatch(offset -> unreachableExtent.hasUnusedPad(offset, 0));
  }

  private void waitUntil(BooleanSupplier condition, int timeoutSeconds) {
    assertThat(cluster.events.runUntil(SECONDS.toNanos(timeoutSeconds), condition)).isTrue();
  }
}
