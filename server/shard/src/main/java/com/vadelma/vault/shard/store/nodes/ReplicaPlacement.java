package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.protocol.StripeCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Chooses the nodes of an extent: different machines first, then healthy nodes.
 *
 * <p>A provider's nodes form a ring, and each shard takes consecutive nodes in its own arc. A round
 * then reads from a few nodes however large the provider is, while all shards together load the
 * nodes evenly. A copy that its node on the ring cannot take goes to a spare anywhere in the
 * provider, as in repair, so that the node's neighbors do not fill up in turn.
 */
public final class ReplicaPlacement {
  private ReplicaPlacement() {}

  /**
   * Returns a replica set from one operator's nodes, or an empty list if all nodes drain.
   *
   * @param ringPosition where on the ring the set starts, from 0 to 1
   */
  static List<StorageNode> chooseReplicas(
      List<StorageNode> providerNodes, double ringPosition, RandomGenerator random) {
    List<StorageNode> ring = createRing(providerNodes);
    Collections.rotate(ring, -(int) (ringPosition * ring.size()));
    return selectNodes(ring, 1, random);
  }

  /**
   * Returns the nodes of a striped extent by column.
   *
   * <p>The shard's arc is divided into as many windows as it has whole stripes, and at least one.
   * The data nodes are the first of a random window, so a round reads from {@code width} nodes per
   * window. Parity is not read, so it goes to any two other nodes of the window.
   */
  static List<StorageNode> chooseStripeNodes(
      List<StorageNode> providerNodes,
      int shard,
      int shardCount,
      int width,
      RandomGenerator random) {
    List<StorageNode> ring = createRing(providerNodes);
    int nodeCount = width + StripeCode.PARITY_COUNT;
    int windowsPerShard = Math.max(1, ring.size() / (shardCount * nodeCount));
    int windowCount = shardCount * windowsPerShard;
    int window = shard * windowsPerShard + random.nextInt(windowsPerShard);
    Collections.rotate(ring, -window * ring.size() / windowCount);
    int windowSize = Math.max(Math.ceilDiv(ring.size(), windowCount), nodeCount + 1);
    Collections.shuffle(ring.subList(width, Math.min(ring.size(), windowSize)), random);
    List<StorageNode> columns = selectNodes(ring, width, random);
    moveUnavailableNodesToParity(columns, width);
    return columns;
  }

  /** Avoids reconstructions while a provider has no spare for an unavailable node. */
  private static void moveUnavailableNodesToParity(List<StorageNode> columns, int width) {
    for (int column = 0; column < width; column++) {
      for (int parityColumn = width; parityColumn < columns.size(); parityColumn++) {
        if (!columns.get(column).acceptsWrites() && columns.get(parityColumn).acceptsWrites()) {
          Collections.swap(columns, column, parityColumn);
        }
      }
    }
  }

  /** Takes the nodes for {@code width} from the start of {@code ring}, which it modifies. */
  private static List<StorageNode> selectNodes(
      List<StorageNode> ring, int width, RandomGenerator random) {
    if (ring.isEmpty()) {
      return List.of();
    }
    StorageNode firstHealthy =
        Collections.min(ring, Comparator.comparingInt(StorageNode::getWritePenalty));
    ring.removeIf(node -> !node.member.isPeerOf(firstHealthy.member));
    int replicaCount = firstHealthy.member.kind().getReplicaCount(width);
    var replicas = new ArrayList<StorageNode>();
    for (int count = 0; count < replicaCount; count++) {
      streamEligibleNodes(ring, replicas)
          .min(Comparator.comparing(node -> sharesMachine(node, replicas)))
          .ifPresent(replicas::add);
    }
    for (int index = 0; index < replicas.size(); index++) {
      // Tries the nearest healthy node first, so that one copy stays near the shard's arc, where
      // rounds read it together with other extents.
      replaceIfUnhealthy(
          replicas,
          index,
          replicas.contains(firstHealthy) ? List.of() : List.of(firstHealthy),
          random);
      replaceIfUnhealthy(replicas, index, ring, random);
    }
    return replicas;
  }

  private static void replaceIfUnhealthy(
      List<StorageNode> replicas, int index, List<StorageNode> candidates, RandomGenerator random) {
    if (replicas.get(index).getWritePenalty() > 0) {
      StorageNode current = replicas.remove(index);
      replicas.add(
          index,
          chooseSpare(candidates, replicas, random)
              .filter(spare -> createPreference(replicas).compare(spare, current) < 0)
              .orElse(current));
    }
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

  /**
   * Draws two of the best {@code candidates} to join {@code replicas}, and returns the one with
   * more spare bytes. Always taking the emptiest node would send every shard to the same one.
   */
  public static Optional<StorageNode> chooseSpare(
      List<StorageNode> candidates, List<StorageNode> replicas, RandomGenerator random) {
    var ranked = new ArrayList<>(streamEligibleNodes(candidates, replicas).toList());
    Collections.shuffle(ranked, random);
    Comparator<StorageNode> preference = createPreference(replicas);
    ranked.sort(preference);
    return ranked.stream()
        .limit(2)
        .filter(node -> preference.compare(node, ranked.getFirst()) == 0)
        .max(Comparator.comparingLong(StorageNode::getSpareBytes));
  }

  private static Stream<StorageNode> streamEligibleNodes(
      List<StorageNode> candidates, List<StorageNode> replicas) {
    return candidates.stream()
        .filter(node -> !node.member.draining())
        .filter(node -> !replicas.contains(node));
  }

  private static Comparator<StorageNode> createPreference(List<StorageNode> replicas) {
    return Comparator.comparing((StorageNode node) -> sharesMachine(node, replicas))
        .thenComparingInt(StorageNode::getWritePenalty);
  }

  private static boolean sharesMachine(StorageNode node, List<StorageNode> replicas) {
    return replicas.stream()
        .anyMatch(replica -> replica.member.machine().equals(node.member.machine()));
  }
}
