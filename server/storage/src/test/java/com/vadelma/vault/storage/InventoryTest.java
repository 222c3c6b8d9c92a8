package com.vadelma.vault.storage;

import static com.vadelma.vault.storage.StorageFixture.listAllSlots;
import static com.vadelma.vault.storage.StorageFixture.releaseWaiters;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InventoryTest {
  private final StorageFixture fixture = new StorageFixture(7);
  private final StoredArray array = fixture.addArray(0, 64);

  private long countStoredExtents(int provider) {
    return fixture.listNodes(provider).stream().mapToLong(node -> node.listExtents().size()).sum();
  }

  /** Lets listings, barriers and deletions happen. */
  private void runCollection() {
    for (int step = 0; step < 10; step++) {
      fixture.advanceMillis(1000);
      releaseWaiters(fixture.barrierWaiters);
    }
  }

  /** Adds an array that the directory does not know, and starts a leader on that directory. */
  private StoredArray rollBackDirectory() {
    StoredArray newer = fixture.addArray(1, 64);
    fixture.releaseArray(newer);
    fixture.nextCounter = newer.name().counter();
    fixture.restartLeader();
    return newer;
  }

  private void addToListings(MemoryNode node, Label extent) {
    node.setResponseFilter(
        (_, response) -> {
          if (!(response instanceof Response.Extents listing)) {
            return response;
          }
          var summaries = new ArrayList<>(listing.extents());
          summaries.add(new Response.ExtentSummary(extent, 1, 0));
          return new Response.Extents(listing.state(), summaries);
        });
  }

  @Test
  void releasedExtentsAreDeletedInOneRequestPerNode() {
    IntStream.range(0, 9).forEach(_ -> fixture.addArray(0, 64));
    for (StoredArray released : List.copyOf(fixture.arrays)) {
      fixture.releaseArray(released);
      fixture.storage.deleteArray(released);
    }
    fixture.advanceMillis(100);
    assertThat(countStoredExtents(0)).isZero();
    assertThat(fixture.listRequests(Request.Delete.class)).hasSize(6);
  }

  @Test
  void logExtentIsDeletedAtAllProviders() {
    LogExtent extent = fixture.openLog(1);
    fixture.writeLogBatch(extent, 0, 8);
    IntStream.of(0, 2, 3).forEach(provider -> fixture.writeArray(extent.getPadArray(provider)));
    fixture.referencedCounters.remove(extent.name().counter());
    fixture.storage.deleteLogExtent(extent);
    fixture.advanceMillis(100);
    assertThat(IntStream.range(0, 4).mapToLong(this::countStoredExtents))
        .containsExactly(6L, 0L, 0L, 0L);
  }

  @Test
  void failedDeletionIsRepeated() {
    fixture.getNode(array, 0).setRejectedRequests(request -> request instanceof Request.Delete);
    fixture.releaseArray(array);
    fixture.storage.deleteArray(array);
    fixture.advanceMillis(5000);
    assertThat(countStoredExtents(0)).isEqualTo(1);
    assertThat(fixture.listRequests(Request.Delete.class)).hasSizeLessThan(12);

    fixture.getNode(array, 0).setRejectedRequests(_ -> false);
    fixture.advanceMillis(1100);
    assertThat(countStoredExtents(0)).isZero();
  }

  @Test
  void orphanIsDeletedOnlyAfterABarrierThatFollowsItsListing() {
    StoredArray second = fixture.addArray(0, 64);
    fixture.releaseArray(array);
    fixture.advanceMillis(5000);
    fixture.releaseArray(second);
    fixture.advanceMillis(5000);
    assertThat(fixture.listRequests(Request.Delete.class)).isEmpty();

    releaseWaiters(fixture.barrierWaiters);
    fixture.advanceMillis(5000);
    assertThat(countStoredExtents(0)).as("the barrier predates the second release").isEqualTo(6);

    runCollection();
    assertThat(countStoredExtents(0)).isZero();
  }

  @Test
  void referenceIsCheckedAgainWhenTheRequestIsSent() {
    fixture.releaseArray(array);
    fixture.advanceMillis(5000);
    releaseWaiters(fixture.barrierWaiters);
    fixture.storage.deleteArray(array);
    fixture.referencedCounters.add(array.name().counter());
    runCollection();
    assertThat(fixture.listRequests(Request.Delete.class)).isEmpty();
  }

  @Test
  void plannedArrayAndForeignExtentsAreKept() {
    fixture.writeArray(fixture.planArray(0, 64, StoredArray.SEED_BYTES));
    var foreign = new Request.Put(5, new Label(6, 7), List.of(new Label(8, 9)), new byte[16]);
    fixture.providers.send(fixture.membership.nodes().getFirst(), foreign, 1_000_000_000, _ -> {});
    // Even a node that ignores the owner does not get it deleted.
    addToListings(fixture.providers.getNode(1), foreign.extent());
    runCollection();
    assertThat(fixture.listRequests(Request.Delete.class)).isEmpty();
    assertThat(fixture.storage.hasCheckedProviders()).isTrue();
  }

  @Test
  void outdatedDirectoryIsRefusedAndDeletesNothing() {
    StoredArray newer = rollBackDirectory();
    fixture.releaseArray(array);
    fixture.storage.deleteArray(array);
    // One node's listing suffices.
    IntStream.range(1, 6).forEach(column -> fixture.getNode(newer, column).restart(false));
    fixture.advanceMillis(1000);
    assertThat(fixture.storage.hasFoundUnknownExtent()).isTrue();
    assertThat(fixture.storage.hasCheckedProviders()).isFalse();
    assertThat(fixture.storage.isRecoveryRequired()).as("it may be a deposed leader").isFalse();

    runCollection();
    assertThat(fixture.storage.isRecoveryRequired()).isTrue();
    assertThat(fixture.listRequests(Request.Delete.class)).isEmpty();
  }

  @Test
  void holderThatWithholdsTheProofIsNotChecked() {
    fixture.addArray(2, 64);
    fixture.addArray(3, 64);
    fixture.arrays.clear();
    fixture.referencedCounters.clear();
    fixture.nextCounter = 0;
    IntStream.range(0, 4)
        .forEach(
            provider ->
                fixture
                    .listNodes(provider)
                    .forEach(
                        node -> node.setRejectedRequests(r -> r instanceof Request.ListLabels)));
    fixture.restartLeader();
    runCollection();
    assertThat(fixture.storage.hasCheckedProviders()).isFalse();
    assertThat(fixture.listRequests(Request.Delete.class)).isEmpty();
  }

  @ParameterizedTest(name = "lists as its item: {0}")
  @ValueSource(strings = {"itself", "another extent's item"})
  void inventedExtentDemandsNoRecovery(String item) {
    // One in 2^24 invented labels is like this one.
    long[] words = {7, ArrayLabels.packIndex(1000, ArrayLabels.EXTENT_INDEX)};
    new ArrayLabels(fixture.keyring, 0, 0).encodeIds(words);
    var invented = new Label(words[0], words[1]);
    MemoryNode node = fixture.getNode(array, 0);
    Label proof = item.equals("itself") ? invented : node.listItems().getFirst();
    node.setResponseFilter(
        (_, response) ->
            switch (response) {
              case Response.Extents listing ->
                  new Response.Extents(
                      listing.state(), List.of(new Response.ExtentSummary(invented, 1, 0)));
              case Response.Labels labels -> new Response.Labels(labels.state(), List.of(proof));
              default -> response;
            });
    runCollection();
    assertThat(fixture.listRequests(Request.ListLabels.class)).isNotEmpty();
    assertThat(fixture.storage.hasCheckedProviders()).isTrue();
  }

  @Test
  void leaderWaitsAndDeletesNothingWhileSilentNodesAreAQuorumAtTwoProviders() {
    StoredArray other = fixture.addArray(2, 64);
    fixture.releaseArray(other);
    for (int provider = 0; provider < 2; provider++) {
      fixture.listNodes(provider).subList(2, 7).forEach(node -> node.setLink(Link.SILENT));
    }
    fixture.restartLeader();
    runCollection();
    assertThat(fixture.storage.hasCheckedProviders()).isFalse();
    assertThat(fixture.listRequests(Request.Delete.class)).isEmpty();

    fixture.listNodes(0).getLast().setLink(Link.UP);
    assertThat(fixture.runUntil(fixture.storage::hasCheckedProviders)).isLessThan(2000);
  }

  @Test
  void twoSilentNodesOfEachProviderDoNotDelayTheCheck() {
    for (int provider = 0; provider < 4; provider++) {
      fixture.listNodes(provider).subList(0, 2).forEach(node -> node.setLink(Link.SILENT));
    }
    fixture.restartLeader();
    assertThat(fixture.runUntil(fixture.storage::hasCheckedProviders)).isLessThan(5);
    assertThat(fixture.runUntil(fixture.storage::isWritable)).isLessThan(400);
  }

  @ParameterizedTest(name = "restarted: {0}, with extents: {1}")
  @CsvSource({"false, true, true", "true, true, false", "false, false, false"})
  void onlyAPlainChangeOfLeaderIgnoresSilentQuorums(
      boolean mayHaveRestarted, boolean hasExtents, boolean isChecked) {
    var shard = new StorageFixture(3);
    if (hasExtents) {
      shard.openLog(0);
    }
    for (int provider = 0; provider < 4; provider++) {
      shard.listNodes(provider).subList(0, 2).forEach(node -> node.setLink(Link.REFUSING));
    }
    shard.mayHaveRestarted = mayHaveRestarted;
    shard.restartLeader();
    shard.advanceMillis(5000);
    assertThat(shard.storage.hasCheckedProviders()).isEqualTo(isChecked);
  }

  @Test
  void lostDiskDegradesItsArraysWhichAreThenRebuiltAtOnce() {
    fixture.addArray(1, 64);
    fixture.getNode(array, 1).restart(true);
    fixture.advanceMillis(3000);
    assertThat(fixture.storage.countDegradedExtents()).isZero();

    fixture.getNode(array, 1).restart(false);
    fixture.advanceMillis(3000);
    assertThat(fixture.storage.countDegradedExtents()).isEqualTo(1);
    assertThat(fixture.measureRound(listAllSlots(array))).isEqualTo(0.5);
  }

  @Test
  void unreachableNodeDegradesArraysAndLogExtents() {
    fixture.openLog(1);
    fixture.getNode(array, 0).setLink(Link.REFUSING);
    fixture.advanceMillis(3000);
    assertThat(fixture.storage.countDegradedExtents()).isEqualTo(2);
  }

  @Test
  void arrayThatFinishesAfterAListingWasAnsweredIsNotDegraded() {
    MemoryNode node = fixture.getNode(array, 0);
    fixture.requests.clear();
    fixture.providers.setLatency(
        (_, request) -> request instanceof Request.ListExtents ? 100_000_000 : 1_000_000);
    List<Label> earlierExtents = node.listExtents();
    node.setResponseFilter(
        (_, response) ->
            response instanceof Response.Extents listing
                ? new Response.Extents(
                    listing.state(), listing.extents().subList(0, earlierExtents.size()))
                : response);
    fixture.runUntil(
        () ->
            fixture.listRequests(Request.ListExtents.class).stream()
                .anyMatch(r -> r.nodeId() == 1));
    fixture.addArray(0, 64);
    fixture.advanceMillis(200);
    assertThat(fixture.storage.countDegradedExtents()).isZero();
  }

  @Test
  void nodeThatClaimsARestartInEachReplyIsListedAtABoundedRate() {
    MemoryNode node = fixture.getNode(array, 0);
    node.setResponseFilter(
        (_, response) -> {
          node.restart(true);
          return response;
        });
    fixture.requests.clear();
    for (int round = 0; round < 200; round++) {
      fixture.measureRound(listAllSlots(array));
      fixture.advanceMillis(5);
    }
    assertThat(fixture.listRequests(Request.ListExtents.class)).hasSizeBetween(3, 5);
  }
}
