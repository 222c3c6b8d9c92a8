package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two of a provider's seven nodes are down, so its older pads would not survive another loss. */
class PadQuorumTest {
  private static final int PROVIDER = 0;

  private boolean dropsListingsOfFirstNode;
  private final LoadedCluster load =
      new LoadedCluster(1, 7, cluster -> cluster.transportDecorator = this::dropListings);
  private final PageTable pages = load.cluster.getCommittedDirectory().getPages();
  private final List<SimulatedStorageNode> stoppedNodes =
      load.cluster.getProviderNodes(PROVIDER).subList(0, 2);

  @Test
  void flushesUseNoPadWithOnlyAsManyPiecesAsAReadNeeds() {
    stoppedNodes.forEach(SimulatedStorageNode::crash);
    load.runLoad(100);
    long firstLaterExtent = pages.getNextExtentNumber();

    load.runLoad(1500);

    assertThat(
            streamShareExtents(streamUnreadPages(firstLaterExtent))
                .map(PadQuorumTest::countRunningNodes))
        .isNotEmpty()
        .allMatch(nodeCount -> nodeCount >= 5);
    assertThat(load.takeAnswers()).noneMatch(LoadedCluster.Answer::isFailure);
  }

  /**
   * The stalled node's puts time out only after 1.2 s, so its pieces are not yet known to be
   * missing.
   */
  @Test
  void pieceOfAnUnansweredPutDoesNotCount() {
    long firstStalledExtent = pages.getNextExtentNumber();
    stoppedNodes.getFirst().stallWrites(TimeUnit.SECONDS.toNanos(10));
    load.runLoad(900);
    stoppedNodes.getLast().crash();
    load.runLoad(50);
    Set<Long> earlierPages = streamUnreadPages(0).boxed().collect(Collectors.toSet());

    load.runLoad(200);

    assertThat(
            streamShareExtents(streamUnreadPages(0).filter(slot -> !earlierPages.contains(slot))))
        .filteredOn(extent -> extent.getNumber() >= firstStalledExtent)
        .allMatch(extent -> countRunningNodes(extent) >= 5);
  }

  @Test
  void pieceOfARestartedNodeDoesNotCountBeforeItsListing() {
    stoppedNodes.forEach(SimulatedStorageNode::crash);
    load.runLoad(600);
    stoppedNodes.getFirst().wipeDisk();
    dropsListingsOfFirstNode = true;
    stoppedNodes.getFirst().start();
    load.runLoad(200);
    long firstLaterExtent = pages.getNextExtentNumber();

    load.runLoad(1500);

    assertThat(load.takeAnswers()).noneMatch(LoadedCluster.Answer::isFailure);
    assertThat(
            streamShareExtents(streamUnreadPages(firstLaterExtent))
                .map(PadQuorumTest::countRunningNodes))
        .isNotEmpty()
        .allMatch(nodeCount -> nodeCount >= 5);
  }

  @Test
  void suspendedPadsReturnWithTheirNodes() {
    long lastEarlierExtent =
        pages.getDataExtents().stream()
            .filter(extent -> extent.getState() == Extent.State.CLOSED)
            .toList()
            .getLast()
            .getNumber();
    stoppedNodes.forEach(SimulatedStorageNode::crash);
    load.runLoad(300);
    stoppedNodes.forEach(SimulatedStorageNode::start);
    long firstLaterExtent = pages.getNextExtentNumber();

    load.runLoad(1500);

    assertThat(streamShareExtents(streamUnreadPages(firstLaterExtent)))
        .anyMatch(extent -> extent.getNumber() <= lastEarlierExtent);
  }

  private StorageTransport dropListings(StorageTransport transport) {
    return (node, request, timeoutNanos, callback) -> {
      if (!(dropsListingsOfFirstNode && node.id() == 1 && request instanceof Request.ListExtents)) {
        transport.send(node, request, timeoutNanos, callback);
      }
    };
  }

  private LongStream streamUnreadPages(long firstExtent) {
    return LongStream.range(Slots.of(firstExtent, 0), Slots.of(pages.getNextExtentNumber(), 0))
        .filter(pages::isUnreadPage);
  }

  /** Returns the extent of each page's share at {@link #PROVIDER}. */
  private Stream<Extent> streamShareExtents(LongStream pageSlots) {
    return pageSlots.mapToObj(slot -> pages.getExtentOf(pages.getShareSlot(slot, PROVIDER)));
  }

  private static long countRunningNodes(Extent extent) {
    return Arrays.stream(extent.getReplicas(PROVIDER)).filter(nodeId -> nodeId > 2).count();
  }
}
