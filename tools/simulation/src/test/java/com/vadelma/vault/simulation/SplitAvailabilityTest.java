package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.shard.api.Shard;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitAvailabilityTest {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);

  /** Enough for several slices of the directory, and more than a scan copies at once. */
  private static final int RECORD_COUNT = 2000;

  private final SimulatedCluster root = new SimulatedCluster(1, _ -> createScenario());
  private final HistoryRecorder recorder = new HistoryRecorder(1, root.events::getNowNanos);
  private boolean isChildReachable = true;
  private final SplitCluster cluster =
      new SplitCluster(
          root,
          transport ->
              (child, request) ->
                  isChildReachable
                      ? transport.sendRequest(child, request)
                      : new CompletableFuture<>());
  private final SimulatedClients clients =
      new SimulatedClients(root, recorder, "r", cluster::listOwners);

  private static Scenario createScenario() {
    var settings =
        new ShardSettings(
            512, 3, 6000, 86_400, 60, 64, 16, 0, 1, ShardSettings.DEFAULT_PAD_POOL_FRACTION);
    return new Scenario(
        Scenario.Kind.NO_FAULTS,
        settings,
        3,
        3,
        RECORD_COUNT,
        12,
        8,
        TimeUnit.MILLISECONDS.toNanos(3),
        TimeUnit.MILLISECONDS.toNanos(20));
  }

  @Test
  void childOutageDuringTheCopyRefusesNoRequestAndTheSplitResumes() {
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    long startNanos = recorder.getElapsedNanos();
    clients.startClients();
    cluster.startSplit();
    Directory child = cluster.shards.get(1).getCommittedDirectory();
    assertThat(root.events.runUntil(TIMEOUT_NANOS, () -> child.getRecordCount() > 200)).isTrue();

    isChildReachable = false;
    root.events.runFor(TimeUnit.SECONDS.toNanos(8));
    assertThat(recorder.getHistory().calls())
        .filteredOn(call -> call.endNanos() > startNanos)
        .allMatch(call -> call.hasDefiniteAnswer());
    assertThat(cluster.countCommittedSteps()).isZero();

    isChildReachable = true;
    assertThat(root.events.runUntil(TIMEOUT_NANOS, cluster::isSplitFinished)).isTrue();
    clients.stopClients();
    assertThat(clients.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
    assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
    cluster.checkRecordPlacement();
  }

  @Test
  void exportListsEachRecordOnceAtEveryStep() {
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    List<RecordTag> expected = listAllTags().orElseThrow();
    assertThat(expected).hasSize(RECORD_COUNT);
    var listedSteps = new HashSet<Integer>();
    cluster.startSplit();
    long endNanos = root.events.getNowNanos() + TIMEOUT_NANOS;
    while (!cluster.isSplitFinished() && root.events.getNowNanos() < endNanos) {
      int step = cluster.countCommittedSteps();
      listAllTags()
          .ifPresent(
              tags -> {
                assertThat(tags).hasSize(RECORD_COUNT);
                assertThat(Set.copyOf(tags)).isEqualTo(Set.copyOf(expected));
                listedSteps.add(step);
              });
    }

    assertThat(cluster.isSplitFinished()).isTrue();
    assertThat(listedSteps).as("the first copy, and its drop").contains(0, 3);
  }

  /** Returns empty if a shard refuses, as a child does between the freeze and its activation. */
  private Optional<List<RecordTag>> listAllTags() {
    var tags = new ArrayList<RecordTag>();
    CompletableFuture<Void> listing =
        CompletableFuture.allOf(
            IntStream.range(0, Shard.PARTITION_COUNT)
                .mapToObj(partition -> listSubtree(0, partition, tags))
                .toArray(CompletableFuture<?>[]::new));
    assertThat(root.events.runUntil(TIMEOUT_NANOS, listing::isDone)).isTrue();
    return listing.isCompletedExceptionally() ? Optional.empty() : Optional.of(tags);
  }

  private CompletableFuture<Void> listSubtree(int shard, int partition, List<RecordTag> tags) {
    return cluster
        .shards
        .get(shard)
        .drawLeader()
        .listTags(partition)
        .thenCompose(
            listing -> {
              tags.addAll(listing.tags());
              return CompletableFuture.allOf(
                  listing.children().stream()
                      .map(child -> listSubtree(child, partition, tags))
                      .toArray(CompletableFuture<?>[]::new));
            });
  }
}
