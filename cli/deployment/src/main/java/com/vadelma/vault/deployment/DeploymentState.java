package com.vadelma.vault.deployment;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The file {@code authority/deployment.json}: what {@code init} fixed, and what has changed since.
 *
 * @param storageNodeNames every storage node that ever existed; a node's id is its index plus one
 * @param membership the last one that the cluster is known to have committed. A new gateway starts
 *     from it, because gateways take each other's membership files for committed.
 */
record DeploymentState(
    int formatVersion,
    String clusterId,
    int pageBytes,
    int padSeedBytes,
    int dataPieces,
    int shardCount,
    int replicaCount,
    List<String> storageNodeNames,
    Membership membership) {
  static final int FORMAT_VERSION = 2;

  /** Returns the settings that were fixed at creation. They replace this release's defaults. */
  SettingsOverrides getFixedSettings() {
    return new SettingsOverrides(
        Map.of(
            "page_bytes",
            BigDecimal.valueOf(pageBytes),
            "pad_seed_bytes",
            BigDecimal.valueOf(padSeedBytes),
            "data_pieces",
            BigDecimal.valueOf(dataPieces)));
  }

  /** Frees the names of the nodes that {@code committed} has removed, but not their ids. */
  DeploymentState withCommittedMembership(Membership committed) {
    var names = new ArrayList<>(storageNodeNames);
    for (StorageMember node : membership.nodes()) {
      int index = names.indexOf(node.name());
      if (index >= 0
          && committed.findNode(node.name()).filter(kept -> kept.id() == node.id()).isEmpty()) {
        names.set(index, "%s (removed id %d)".formatted(node.name(), node.id()));
      }
    }
    return withMembers(names, committed);
  }

  DeploymentState withMembers(List<String> newNodeNames, Membership newMembership) {
    return new DeploymentState(
        FORMAT_VERSION,
        clusterId,
        pageBytes,
        padSeedBytes,
        dataPieces,
        shardCount,
        replicaCount,
        newNodeNames,
        newMembership);
  }
}
