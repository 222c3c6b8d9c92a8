package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.Slots;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two of a provider's seven nodes are down, so its older pads would not survive another loss. */
class PadQuorumTest {
  private static final int PROVIDER = 0;

  private final LoadedCluster load = new LoadedCluster(1, 7);
  private final PageTable pages = load.cluster.getCommittedDirectory().getPages();
  private final List<SimulatedStorageNode> stoppedNodes =
      load.cluster.getProviderNodes(PROVIDER).subList(0, 2);

  @Test
  void flushesUseNoPadWithOnlyAsManyPiecesAsAReadNeeds() {
    stoppedNodes.forEach(SimulatedStorageNode::crash);
    load.runLoad(100);
    long firstLaterExtent = pages.getNextExtentNumber();

    load.runLoad(1500);

    assertThat(streamShareExtents(firstLaterExtent).map(PadQuorumTest::countRunningNodes))
        .isNotEmpty()
        .allMatch(nodeCount -> nodeCount >= 5);
    assertThat(load.takeAnswers()).noneMatch(LoadedCluster.Answer::isFailure);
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

    assertThat(streamShareExtents(firstLaterExtent))
        .anyMatch(extent -> extent.getNumber() <= lastEarlierExtent);
  }

  /**
   * Returns the extent of the share at {@link #PROVIDER} of each unread page from {@code
   * firstExtent} on.
   */
  private Stream<Extent> streamShareExtents(long firstExtent) {
    return LongStream.range(Slots.of(firstExtent, 0), Slots.of(pages.getNextExtentNumber(), 0))
        .filter(pages::isUnreadPage)
        .mapToObj(slot -> pages.getExtentOf(pages.getShareSlot(slot, PROVIDER)));
  }

  private static long countRunningNodes(Extent extent) {
    return Arrays.stream(extent.getReplicas(PROVIDER)).filter(nodeId -> nodeId > 2).count();
  }
}
