package com.vadelma.vault.shard;

import com.vadelma.vault.protocol.ShareCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Chooses the nodes of an extent: different machines first, then healthy nodes, then in ring order.
 *
 * <p>A provider's nodes form a ring, and each shard starts its replica sets in its own arc. A round
 * then reads from a few nodes however large the provider is, while all shards together load the
 * nodes evenly. Spares are chosen at random, so that repair uses the whole provider.
 */
final class ReplicaPlacement {
  private ReplicaPlacement() {}

  /**
   * Returns a replica set from one operator's nodes, or an empty list if all nodes drain.
   *
   * @param ringPosition where on the ring the set starts, from 0 to 1
   */
  static List<StorageNode> chooseReplicas(
      List<StorageNode> providerNodes, double ringPosition, ShareCode code) {
    List<StorageNode> ring = createRing(providerNodes);
    Collections.rotate(ring, -(int) (ringPosition * ring.size()));
    var replicas = new ArrayList<StorageNode>();
    while (replicas.isEmpty()
        || replicas.size()
            < replicas.getFirst().member.kind().getReplicaCount(code.getDataPieceCount())) {
      Optional<StorageNode> next = findBestCandidate(ring, replicas, code);
      if (next.isEmpty()) {
        break;
      }
      replicas.add(next.get());
    }
    return replicas;
  }

  /** Orders the nodes that do not drain: the first of each machine, then the second, and so on. */
  private static List<StorageNode> createRing(List<StorageNode> providerNodes) {
    var nodeCountsByMachine = new HashMap<String, Integer>();
    var ranks = new HashMap<StorageNode, Integer>();
    var ring = new ArrayList<>(providerNodes);
    ring.removeIf(node -> node.member.draining());
    for (StorageNode node : ring) {
      ranks.put(node, nodeCountsByMachine.merge(node.member.machine(), 1, Integer::sum));
    }
    ring.sort(Comparator.comparing(ranks::get));
    return ring;
  }

  /** Returns one of the best of {@code candidates} to join {@code replicas}, at random. */
  static Optional<StorageNode> chooseNextReplica(
      List<StorageNode> candidates,
      List<StorageNode> replicas,
      ShareCode code,
      RandomGenerator random) {
    var shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    return findBestCandidate(shuffled, replicas, code);
  }

  /** Among equally good candidates, returns the first. */
  private static Optional<StorageNode> findBestCandidate(
      List<StorageNode> candidates, List<StorageNode> replicas, ShareCode code) {
    return candidates.stream()
        .filter(node -> !node.member.draining())
        .filter(
            node ->
                replicas.stream()
                    .allMatch(replica -> code.canShareExtent(replica.getId(), node.getId())))
        .filter(
            node ->
                replicas.isEmpty()
                    || replicas.getFirst().member.operator().equals(node.member.operator()))
        .min(
            Comparator.comparing((StorageNode node) -> sharesMachine(node, replicas))
                .thenComparingInt(StorageNode::getWritePenalty));
  }

  static boolean sharesMachine(StorageNode node, List<StorageNode> replicas) {
    return replicas.stream()
        .anyMatch(replica -> replica.member.machine().equals(node.member.machine()));
  }
}
