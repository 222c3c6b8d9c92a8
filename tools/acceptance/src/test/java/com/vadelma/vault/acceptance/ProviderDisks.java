package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.acceptance.ObservedGatewayMain.Page;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.LostFileException;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.LabelCipher;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.crypto.SivPageCipher;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.provider.ShareReader;
import com.vadelma.vault.shard.api.RecordLocator;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the providers' disks with the keys, in a cluster of {@link ObservedGatewayMain}. */
final class ProviderDisks {
  /** Small enough that a few megabytes of records make segment files be recycled. */
  static final long CAPACITY_MIB = TestCluster.IS_OBLIVIOUS ? 192 : 64;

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

  /** Returns the options of a cluster with one shard and small pools. */
  static LocalClusterOptions createOptions(long erasureDeadlineSeconds) {
    ShardSettings defaults = ShardSettings.DEFAULT;
    var settings =
        new ShardSettings(
            defaults.pageBytes(),
            defaults.spaceFactor(),
            defaults.roundDelayMicros(),
            erasureDeadlineSeconds,
            defaults.nodeReplacementSeconds(),
            64,
            16);
    return TestCluster.createOptions()
        .setShardCount(1)
        .setShardSettings(settings)
        .setProviderCapacityMib(CAPACITY_MIB)
        .setGatewayMainClass(ObservedGatewayMain.class.getName());
  }

  /** Returns every page into which a version of {@code id} was ever written. */
  List<Page> findPages(String id) throws IOException {
    RecordTag tag = new RecordLocator(keyring).computeTag(id.getBytes(UTF_8));
    var pages = new ArrayList<Page>();
    for (String name : nodes.getGatewayNames()) {
      String log =
          Files.readString(
              nodes.getNode(name).bundleDirectory().resolve(ObservedGatewayMain.PAGE_LOG_FILE));
      log.substring(0, log.lastIndexOf('\n') + 1)
          .lines()
          .map(line -> Json.fromBytes(line.getBytes(UTF_8), Page.class))
          .filter(page -> page.tags().contains(tag))
          .forEach(pages::add);
    }
    return pages;
  }

  /** Returns the page's share from each provider that has it on some node. */
  List<byte[]> readShares(Page page) throws IOException {
    var shares = new ArrayList<byte[]>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      readShare(provider, page.labels().get(provider)).ifPresent(shares::add);
    }
    return shares;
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

  /** Returns the entries of the XOR of {@code shares}, if it authenticates as {@code page}. */
  Optional<List<PageEntry>> openPage(Page page, List<byte[]> shares) {
    byte[] ciphertext = new byte[ShardSettings.DEFAULT.pageBytes() - ShareAuthenticator.MAC_BYTES];
    for (byte[] share : shares) {
      for (int index = 0; index < ciphertext.length; index++) {
        ciphertext[index] ^= share[index];
      }
    }
    int generation = keyring.getCurrentGeneration();
    ItemId id =
        LabelCipher.forShares(keyring, generation, page.closingProvider())
            .decodeLabel(encodeLabel(page.labels().get(page.closingProvider())));
    var cipher = new SivPageCipher(keyring, generation, id.shard(), id.epoch());
    return Optional.ofNullable(cipher.openPage(page.slot(), ciphertext))
        .map(PageCodec::decodeEntries);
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
