package com.vadelma.vault.acceptance;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.LostFileException;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.provider.ShareReader;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the providers' disks with the keys, in a cluster of {@link ObservedGatewayMain}. */
final class ProviderDisks {
  /** Small enough that a few megabytes of records make segment files be recycled. */
  static final long CAPACITY_MIB = 192;

  private static final int MAX_OPEN_ATTEMPTS = 5;

  private final LocalCluster nodes;
  private final Keyring keyring;

  ProviderDisks(LocalCluster nodes) throws IOException {
    this.nodes = nodes;
    GatewayConfig config = GatewayConfig.load(nodes.getNode("g0").bundleDirectory());
    keyring = Keyring.fromBytes(config.keyWrapping().readSecret(config.keyringFile()));
  }

  Keyring getKeyring() {
    return keyring;
  }

  /** Returns the options of a cluster with one shard. */
  static LocalClusterOptions createOptions(long erasureDeadlineSeconds) {
    ShardSettings defaults = ShardSettings.DEFAULT;
    var settings =
        new ShardSettings(
            defaults.roundDelayMicros(), erasureDeadlineSeconds, defaults.nodeReplacementSeconds());
    return TestCluster.createOptions()
        .setShardCount(1)
        .setShardSettings(settings)
        .setProviderCapacityMib(CAPACITY_MIB)
        .setGatewayMainClass(ObservedGatewayMain.class.getName());
  }

  Optional<byte[]> readShare(int provider, Label label) throws IOException {
    for (String name : nodes.getProviderNodeNames(provider)) {
      try (var reader = openReader(nodes.getDataDirectory(name))) {
        Optional<byte[]> share = reader.readShare(label);
        if (share.isPresent()) {
          return share;
        }
      }
    }
    return Optional.empty();
  }

  /** Retries, because the running node can delete a segment between its listing and its scan. */
  static ShareReader openReader(Path dataDirectory) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return ShareReader.open(dataDirectory);
      } catch (NoSuchFileException | LostFileException e) {
        if (attempt == MAX_OPEN_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  static byte[] encodeLabel(Label label) {
    return ByteBuffer.allocate(Label.BYTES).putLong(label.high()).putLong(label.low()).array();
  }

  /**
   * Returns the mean that a node has received in slots of 1 KiB, if providers keep whole copies.
   */
  static double computeWrittenMibPerNode(TestCluster cluster) {
    return cluster.sumMetric("vadelma_slots_written_total") / Membership.PROVIDER_COUNT / 1024;
  }

  /** Returns the files of all provider nodes. Tolerates files that are deleted meanwhile. */
  List<File> listFiles() {
    return nodes.getNodes().stream()
        .filter(node -> !node.hasGatewayRole())
        .flatMap(node -> listFiles(node.dataDirectory().toFile()))
        .toList();
  }

  static Stream<File> listFiles(File root) {
    File[] children = root.listFiles();
    return children == null
        ? Stream.of(root)
        : Stream.of(children).flatMap(ProviderDisks::listFiles);
  }
}
