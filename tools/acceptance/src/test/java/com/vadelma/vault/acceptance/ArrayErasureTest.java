package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.provider.ShareReader;
import com.vadelma.vault.shard.api.RecordLocator;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Searches every file of real processes for what the engine must have erased. */
class ArrayErasureTest {
  private static final Duration DEADLINE = Duration.ofSeconds(20);
  private static final int PATTERN_BYTES = 16;

  @Test
  void itemsSaltsAndPadSeedsOfADeletesTimeLeaveEveryDiskAndThenNothingIsWritten() throws Exception {
    try (var cluster =
        TestCluster.start(
            ProviderDisks.createOptions(DEADLINE.toSeconds()).setNodesPerProvider(6))) {
      var disks = new ProviderDisks(cluster.nodes);
      Map<String, byte[]> kept = TestCluster.generateRecords("kept", 200, 1000, 1);
      cluster.storeRecords(kept);
      Map<String, byte[]> erased = TestCluster.generateRecords("erased", 2, 1000, 2);
      cluster.storeRecords(erased);
      Set<String> secrets = findSecrets(cluster.nodes, disks.getKeyring(), erased.keySet());
      assertThat(findPatterns(GatewayDisks.listFiles(cluster.nodes), secrets)).isNotEmpty();
      Set<String> items = readItemPrefixes(cluster.nodes, disks.getKeyring());
      assertThat(findPatterns(disks.listFiles(), items)).isNotEmpty();

      kept.put("erased/1", new byte[] {1});
      cluster.client.put("erased/1", kept.get("erased/1"));
      cluster.client.delete("erased/0");
      Instant deleteTime = Instant.now();
      assertThat(isReportedAsErased(cluster, deleteTime)).isFalse();
      Thread.sleep(DEADLINE);

      assertThat(findPatterns(GatewayDisks.listFiles(cluster.nodes), secrets).size())
          .as("salts and pad seeds left on the gateways, of %d", secrets.size())
          .isZero();
      for (var node : cluster.nodes.getNodes()) {
        if (!node.hasGatewayRole()) {
          cluster.nodes.pauseNode(node.name());
        }
      }
      assertThat(findPatterns(disks.listFiles(), items).size())
          .as("items left in any file, of %d", items.size())
          .isZero();
      cluster.restoreNodes();
      cluster.assertRecords(kept);
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(2), () -> isReportedAsErased(cluster, deleteTime)))
          .isTrue();
      assertThat(cluster.sumMetric("vadelma_erased_before_timestamp_seconds")).isPositive();

      Thread.sleep(DEADLINE.multipliedBy(2));
      Set<String> idleItems = readItemPrefixes(cluster.nodes, disks.getKeyring());
      Thread.sleep(DEADLINE);
      assertThat(idleItems.containsAll(readItemPrefixes(cluster.nodes, disks.getKeyring())))
          .as("an idle shard has written no item")
          .isTrue();
    }
  }

  /**
   * Returns the salts of {@code ids}, and the seeds of the pad arrays that have been planned so
   * far.
   */
  private static Set<String> findSecrets(LocalCluster nodes, Keyring keyring, Set<String> ids)
      throws IOException {
    Set<RecordTag> tags =
        ids.stream()
            .map(id -> new RecordLocator(keyring).computeTag(id.getBytes(UTF_8)))
            .collect(Collectors.toSet());
    var salts = new HashSet<String>();
    var seeds = new HashSet<String>();
    for (byte[] entry : GatewayDisks.readLogEntries(nodes)) {
      for (Command command : LogEntryCodec.decodeLogEntry(entry).commands()) {
        if (command instanceof Command.Plan plan && plan.padSeeds().length > 0) {
          seeds.add(new String(plan.padSeeds(), 0, PATTERN_BYTES, ISO_8859_1));
        } else if (command instanceof Command.AppendLog append) {
          for (LoggedWrite write : append.writes()) {
            if (write instanceof LoggedWrite.Store store && tags.contains(store.tag())) {
              var salt = ByteBuffer.allocate(PATTERN_BYTES);
              salt.putLong(store.saltHigh()).putLong(store.saltLow());
              salts.add(new String(salt.array(), ISO_8859_1));
            }
          }
        }
      }
    }
    assertThat(salts.size()).as("salts in the Raft logs").isEqualTo(ids.size());
    assertThat(seeds.size()).as("pad seeds in the Raft logs").isPositive();
    seeds.addAll(salts);
    return seeds;
  }

  /** Returns the first bytes of every item of the shard, the backup's included. */
  private static Set<String> readItemPrefixes(LocalCluster nodes, Keyring keyring)
      throws IOException {
    var prefixes = new HashSet<String>();
    for (var node : nodes.getNodes()) {
      if (node.hasGatewayRole()) {
        continue;
      }
      long owner = new ArrayLabels(keyring, 0, node.provider()).getOwner();
      try (ShareReader reader = ProviderDisks.openReader(node.dataDirectory())) {
        reader.listShares().stream()
            .filter(share -> share.owner() == owner)
            .flatMap(share -> reader.readShare(share.label()).stream())
            .forEach(item -> prefixes.add(new String(item, 0, PATTERN_BYTES, ISO_8859_1)));
      }
    }
    return prefixes;
  }

  /** Returns the {@code patterns} that occur at any offset of any of {@code files}. */
  private static Set<String> findPatterns(List<File> files, Set<String> patterns)
      throws IOException {
    // Indexes the patterns by three bytes, since there are thousands of them.
    var firstBytes = new BitSet();
    patterns.forEach(pattern -> firstBytes.set(readKey(pattern.getBytes(ISO_8859_1), 0)));
    var found = new HashSet<String>();
    for (File file : files) {
      byte[] content;
      try {
        content = Files.readAllBytes(file.toPath());
      } catch (NoSuchFileException deleted) {
        continue;
      }
      for (int offset = 0; offset + PATTERN_BYTES <= content.length; offset++) {
        if (firstBytes.get(readKey(content, offset))) {
          String candidate = new String(content, offset, PATTERN_BYTES, ISO_8859_1);
          if (patterns.contains(candidate)) {
            found.add(candidate);
          }
        }
      }
    }
    return found;
  }

  private static int readKey(byte[] bytes, int offset) {
    return (bytes[offset] & 0xff) << 16
        | (bytes[offset + 1] & 0xff) << 8
        | (bytes[offset + 2] & 0xff);
  }

  private static boolean isReportedAsErased(TestCluster cluster, Instant deleteTime)
      throws IOException {
    String time =
        Json.fromBytes(cluster.runCli("status", "--json").output(), ClusterReport.class)
            .erasedBefore();
    return time != null && Instant.parse(time).isAfter(deleteTime);
  }
}
