package com.vadelma.vault.deployment;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code authority/deployment.json}: what {@code init} fixed, and what has changed since.
 *
 * @param pageBytes like the next two, only in the file of an unconverted cluster
 * @param padFormat null in that file
 * @param storageNodeNames every storage node that ever existed; a node's id is its index plus one
 * @param membership the last one that the cluster is known to have committed. A new gateway starts
 *     from it, because gateways take each other's membership files for committed.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record DeploymentState(
    int formatVersion,
    String clusterId,
    @Nullable Integer pageBytes,
    @Nullable Integer padSeedBytes,
    @Nullable Integer dataPieces,
    @Nullable PadFormat padFormat,
    int shardCount,
    int replicaCount,
    List<String> storageNodeNames,
    Membership membership) {
  static final int FORMAT_VERSION = 3;

  /** Releases 0.2.0 to 0.4.0 read it, so that an unconverted cluster can stay with them. */
  private static final int UNCONVERTED_VERSION = 2;

  boolean needsConversion() {
    return padFormat == null;
  }

  /** Returns the settings that were fixed at creation. They replace this release's defaults. */
  SettingsOverrides getFixedSettings() {
    var values = new HashMap<String, Object>();
    BiConsumer<String, @Nullable Object> putIfPresent =
        (key, value) -> values.compute(key, (_, _) -> value);
    putIfPresent.accept("page_bytes", pageBytes);
    putIfPresent.accept("pad_seed_bytes", padSeedBytes);
    putIfPresent.accept("data_pieces", dataPieces);
    putIfPresent.accept("pad_format", padFormat);
    return new SettingsOverrides(values);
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

  DeploymentState withConversion(PadFormat newPadFormat) {
    return new DeploymentState(
        FORMAT_VERSION,
        clusterId,
        null,
        null,
        null,
        newPadFormat,
        shardCount,
        replicaCount,
        storageNodeNames,
        membership);
  }

  DeploymentState withMembers(List<String> newNodeNames, Membership newMembership) {
    return new DeploymentState(
        needsConversion() ? UNCONVERTED_VERSION : FORMAT_VERSION,
        clusterId,
        pageBytes,
        padSeedBytes,
        dataPieces,
        padFormat,
        shardCount,
        replicaCount,
        newNodeNames,
        newMembership);
  }
}
