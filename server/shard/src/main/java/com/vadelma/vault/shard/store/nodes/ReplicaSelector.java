package com.vadelma.vault.shard.store.nodes;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Assigns a round's reads at one provider to as few nodes as it can, by greedy set cover. A request
 * costs both sides more than a share does, and repair scatters copies over the whole provider.
 */
final class ReplicaSelector {
  private ReplicaSelector() {}

  /**
   * Returns the nodes to ask, each with the indexes of its shares in ascending order.
   *
   * @param replicaSets the nodes that hold each share
   * @param pieceCount how many nodes are asked for each share
   * @param silenceCutoffNanos a node that has been silent since then is avoided
   */
  static Map<StorageNode, BitSet> planReads(
      List<List<StorageNode>> replicaSets,
      int pieceCount,
      long silenceCutoffNanos,
      RandomGenerator random) {
    var candidates = new LinkedHashMap<StorageNode, BitSet>();
    for (int index = 0; index < replicaSets.size(); index++) {
      if (replicaSets.get(index).size() >= pieceCount) {
        for (StorageNode node : replicaSets.get(index)) {
          candidates.computeIfAbsent(node, _ -> new BitSet()).set(index);
        }
      }
    }
    var remaining = new ArrayList<>(candidates.entrySet());
    Collections.shuffle(remaining, random);
    Comparator<Map.Entry<StorageNode, BitSet>> preference =
        Map.Entry.<StorageNode, BitSet>comparingByKey(
                Comparator.comparing((StorageNode node) -> !node.reachable)
                    .thenComparing(node -> node.suspect)
                    .thenComparing(node -> node.isSilentSince(silenceCutoffNanos)))
            .thenComparingInt(entry -> -entry.getValue().cardinality())
            .thenComparingInt(entry -> entry.getKey().outstandingRequests);
    var plan = new LinkedHashMap<StorageNode, BitSet>();
    int[] assignedCounts = new int[replicaSets.size()];
    while (!remaining.isEmpty()) {
      Map.Entry<StorageNode, BitSet> best = Collections.min(remaining, preference);
      remaining.remove(best);
      plan.put(best.getKey(), best.getValue());
      for (int index : best.getValue().stream().toArray()) {
        if (++assignedCounts[index] == pieceCount) {
          remaining.forEach(entry -> entry.getValue().clear(index));
        }
      }
      remaining.removeIf(entry -> entry.getValue().isEmpty());
    }
    return plan;
  }
}
