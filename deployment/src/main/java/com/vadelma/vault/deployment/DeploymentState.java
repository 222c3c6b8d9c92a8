package com.vadelma.vault.deployment;

import com.vadelma.vault.common.Membership;
import java.util.List;

/**
 * The file {@code authority/deployment.json}: what {@code init} fixed, and what was deployed last.
 *
 * @param storageNodeNames every storage node that ever existed; a node's id is its index plus one
 */
record DeploymentState(
    int formatVersion,
    String clusterId,
    int pageBytes,
    int padSeedBytes,
    int shardCount,
    int replicaCount,
    List<String> storageNodeNames,
    Membership membership) {
  static final int FORMAT_VERSION = 1;
}
