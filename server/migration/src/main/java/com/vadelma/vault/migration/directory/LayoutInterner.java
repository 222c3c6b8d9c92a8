package com.vadelma.vault.migration.directory;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets extents share equal formats and replica sets. A shard has few of either, so they stay in the
 * processor's cache, where those of a random extent would cost four misses for each share read.
 */
final class LayoutInterner {
  private static final int REPLICA_SET_CACHE_SIZE = 1021;

  private final Map<ExtentFormat, ExtentFormat> formats = new HashMap<>();
  private final int[][] replicaSetsByHash = new int[REPLICA_SET_CACHE_SIZE][];

  ExtentFormat internFormat(ExtentFormat format) {
    return formats.computeIfAbsent(format, _ -> format);
  }

  /** Returns a new array with the interned node ids of each provider. */
  int[][] internReplicas(int[][] replicas) {
    return Arrays.stream(replicas).map(this::internNodeIds).toArray(int[][]::new);
  }

  int[] internNodeIds(int[] nodeIds) {
    int index = Math.floorMod(Arrays.hashCode(nodeIds), REPLICA_SET_CACHE_SIZE);
    if (!Arrays.equals(replicaSetsByHash[index], nodeIds)) {
      replicaSetsByHash[index] = nodeIds;
    }
    return replicaSetsByHash[index];
  }
}
