package com.vadelma.vault.shard;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Chooses the nodes of an extent: different machines first, then healthy nodes, then at random. */
final class ReplicaPlacement {
  private ReplicaPlacement() {}

  /** Returns a replica set from one operator's nodes, or an empty list if all nodes drain. */
  static List<StorageNode> chooseReplicas(List<StorageNode> providerNodes, RandomGenerator random) {
    var replicas = new ArrayList<StorageNode>();
    while (replicas.isEmpty()
        || replicas.size() < replicas.getFirst().member.kind().getReplicaCount()) {
      Optional<StorageNode> next = chooseNextReplica(providerNodes, replicas, random);
      if (next.isEmpty()) {
        break;
      }
      replicas.add(next.get());
    }
    return replicas;
  }

  /** Returns the best of {@code candidates} to join {@code replicas}. */
  static Optional<StorageNode> chooseNextReplica(
      List<StorageNode> candidates, List<StorageNode> replicas, RandomGenerator random) {
    var shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    return shuffled.stream()
        .filter(node -> !node.member.draining() && !replicas.contains(node))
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
