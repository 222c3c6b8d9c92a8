package com.vadelma.vault.shard.store.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaSelectorTest {
  private static final int SHARE_COUNT = 16;

  private final Random random = new Random(1);
  private final List<StorageNode> nodes = ReplicaPlacementTest.createNodes(48, 1);

  /** As after a repair: two copies on the ring, and the third anywhere. */
  private final List<List<StorageNode>> replicaSets =
      IntStream.range(0, SHARE_COUNT)
          .mapToObj(index -> List.of(nodes.get(2 + index), nodes.get(0), nodes.get(1)))
          .toList();

  @Test
  void readsFromLeastBusyNodeThatHasAllShares() {
    nodes.get(0).outstandingRequests = 3;
    nodes.get(1).outstandingRequests = 2;

    assertThat(ReplicaSelector.planReads(replicaSets, 1, -1, random))
        .containsOnlyKeys(nodes.get(1));
  }

  @Test
  void avoidsSilentAndSuspectNodesAtCostOfMoreRequests() {
    nodes.get(0).outstandingRequests = 1;
    nodes.get(1).suspect = true;

    assertThat(ReplicaSelector.planReads(replicaSets, 1, 0, random))
        .containsOnlyKeys(nodes.subList(2, 2 + SHARE_COUNT));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void asksAsManyReachableReplicasAsShareHasDataPieces(int pieceCount) {
    nodes.get(3).reachable = false;
    List<List<StorageNode>> sets =
        random
            .ints(SHARE_COUNT, 0, 8)
            .mapToObj(start -> nodes.subList(start, start + pieceCount + 2))
            .toList();

    Map<StorageNode, BitSet> plan = ReplicaSelector.planReads(sets, pieceCount, 0, random);

    IntStream.range(0, SHARE_COUNT)
        .forEach(
            index ->
                assertThat(plan.keySet())
                    .filteredOn(node -> plan.get(node).get(index))
                    .hasSize(pieceCount)
                    .isSubsetOf(sets.get(index))
                    .doesNotContain(nodes.get(3)));
  }
}
