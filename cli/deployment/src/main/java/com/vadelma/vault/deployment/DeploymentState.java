package com.vadelma.vault.deployment;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings.Engine;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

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
    Engine engine,
    PadFormat padFormat,
    int shardCount,
    int replicaCount,
    List<String> storageNodeNames,
    Membership membership) {
  static final int FORMAT_VERSION = 2;

  DeploymentState {
    // The files of releases 0.1.0 to 0.4.0 lack these keys.
    engine = Objects.requireNonNullElse(engine, Engine.PAGED);
    padFormat = Objects.requireNonNullElse(padFormat, PadFormat.FULL);
  }

  /** Returns the settings that were fixed at creation. They replace this release's defaults. */
  SettingsOverrides getFixedSettings() {
    return new SettingsOverrides(
        Map.of(
            "page_bytes",
            pageBytes,
            "pad_seed_bytes",
            padSeedBytes,
            "data_pieces",
            dataPieces,
            "engine",
            engine,
            "pad_format",
            padFormat));
  }

  /**
   * Adopts the node ids of {@code committed}, and reserves every other id up to the highest that a
   * member has had. That frees the names of removed nodes, but not their ids.
   */
  DeploymentState withCommittedMembership(Membership committed) {
    int maxId =
        Stream.concat(membership.nodes().stream(), committed.nodes().stream())
            .mapToInt(StorageMember::id)
            .max()
            .orElse(0);
    var names = new ArrayList<String>();
    for (int id = 1; id <= Math.max(maxId, storageNodeNames.size()); id++) {
      boolean isPrepared = id > maxId && committed.findNode(storageNodeNames.get(id - 1)).isEmpty();
      names.add(isPrepared ? storageNodeNames.get(id - 1) : "(reserved id %d)".formatted(id));
    }
    committed.nodes().forEach(node -> names.set(node.id() - 1, node.name()));
    return withMembers(names, committed);
  }

  DeploymentState withObliviousEngine(PadFormat newPadFormat) {
    return new DeploymentState(
        FORMAT_VERSION,
        clusterId,
        pageBytes,
        padSeedBytes,
        dataPieces,
        Engine.OBLIVIOUS,
        newPadFormat,
        shardCount,
        replicaCount,
        storageNodeNames,
        membership);
  }

  DeploymentState withMembers(List<String> newNodeNames, Membership newMembership) {
    return new DeploymentState(
        FORMAT_VERSION,
        clusterId,
        pageBytes,
        padSeedBytes,
        dataPieces,
        engine,
        padFormat,
        shardCount,
        replicaCount,
        newNodeNames,
        newMembership);
  }
}
