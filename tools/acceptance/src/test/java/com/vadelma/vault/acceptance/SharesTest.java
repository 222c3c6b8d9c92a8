package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.provider.ShareReader;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Reads, withholds, corrupts and rolls back shares. The last test loses data, hence the order. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SharesTest {
  private static final int RECORD_COUNT = 700;
  private static final int BODY_BYTES = 2000;

  /** Has 1.3 times the bytes of the least cache. */
  private static final int UNCACHED_RECORD_COUNT = 2800;

  /** A tiny shard's eviction period and lag, and as much again for the backup's delay. */
  private static final int MAX_PINNED_STEPS = 4096;

  private static TestCluster cluster;
  private static ProviderDisks disks;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestCluster.start(
            ProviderDisks.createOptions(ShardSettings.DEFAULT.erasureDeadlineSeconds()));
    disks = new ProviderDisks(cluster.nodes);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Order(1)
  void fourSharesOfTheLogOrOfArraysOpenAndAnyThreeDoNot() throws IOException {
    byte[] body = "a diagnosis that no provider may read".getBytes(UTF_8);
    cluster.client.put("Condition/1", body);
    String stepMetric = "vadelma_reading_steps_total";
    double endStepCount = cluster.sumMetric(stepMetric) + MAX_PINNED_STEPS;
    Polling.Condition hasLeftWindow =
        () ->
            cluster.client.get("absent").isEmpty() && cluster.sumMetric(stepMetric) > endStepCount;
    assertThat(Polling.waitUntil(Duration.ofMinutes(2), hasLeftWindow)).isTrue();

    try {
      for (String name : cluster.nodes.getGatewayNames()) {
        cluster.nodes.pauseNode(name);
      }
      var block = new BlockShares(cluster.nodes, "Condition/1");
      for (List<byte[]> shares : List.of(block.readFirstLogCell(), block.readArraySlots())) {
        assertThat(block.openRecord(shares)).contains(body);
        for (int omitted = 0; omitted < shares.size(); omitted++) {
          var threeShares = new ArrayList<>(shares);
          threeShares.remove(omitted);
          assertThat(block.openRecord(threeShares)).isEmpty();
        }
      }
    } finally {
      cluster.restoreNodes();
    }
  }

  @Test
  @Order(2)
  void overwritingKeepsDiskUseBoundedAndRecordsIntact() {
    // Each node receives more than its capacity, and never comes near to using it.
    int passCount = 50;
    for (int pass = 0; pass < passCount; pass++) {
      cluster.storeRecords(generateVersion(pass, RECORD_COUNT));
      long bytesPerNode = disks.listFiles().stream().mapToLong(File::length).sum() / 12;
      assertThat(bytesPerNode)
          .as("bytes for each node after pass %d", pass)
          .isLessThan((ProviderDisks.CAPACITY_MIB << 20) / 2);
    }
    cluster.assertRecords(generateVersion(passCount - 1, RECORD_COUNT));
    assertThat(ProviderDisks.computeWrittenMibPerNode(cluster))
        .isGreaterThan(2.0 * ProviderDisks.CAPACITY_MIB);
  }

  @Test
  @Order(3)
  void storeWithAShareHeldBackLeavesTheOldVersion() throws IOException {
    Map<String, byte[]> expected = generateVersion(100);
    cluster.storeRecords(expected);
    Map<String, byte[]> newer = generateVersion(101);

    List<Path> holdFiles =
        cluster.nodes.getGatewayNames().stream()
            .map(
                name ->
                    cluster
                        .nodes
                        .getNode(name)
                        .bundleDirectory()
                        .resolve(ObservedGatewayMain.HOLD_FILE))
            .toList();
    try {
      for (Path file : holdFiles) {
        Files.createFile(file);
      }
      TestCluster.runForEachId(
          newer.keySet().stream().limit(100).toList(),
          id ->
              cluster
                  .client
                  .sendAsync(0, ApiRequest.forRecord("PUT", id).withBody(newer.get(id)))
                  .thenAccept(response -> assertThat(response.getStatus()).isEqualTo(503)));
    } finally {
      for (Path file : holdFiles) {
        Files.deleteIfExists(file);
      }
    }

    cluster.assertRecords(expected);
  }

  @Test
  @Order(4)
  void corruptSharesAtOneReplicaAreMaskedAndReported() throws IOException {
    Map<String, byte[]> records = generateVersion(200);
    cluster.storeRecords(records);
    String metric = "vadelma_bad_shares_total{node=\"p1-n0\"}";
    double reportedBefore = cluster.sumMetric(metric);

    try (var reader = ShareReader.open(cluster.nodes.getDataDirectory("p1-n0"))) {
      for (ShareReader.StoredShare share : reader.listShares()) {
        try (var file = new RandomAccessFile(share.file().toFile(), "rw")) {
          file.seek(share.position());
          file.writeLong(0);
        }
      }
    }

    cluster.assertRecords(records);
    assertThat(cluster.sumMetric(metric)).isGreaterThan(reportedBefore);
  }

  @Test
  @Order(5)
  void rolledBackProviderCausesRefusalsAndNeverOldData(@TempDir Path backups) throws IOException {
    List<String> names = cluster.nodes.getProviderNodeNames(3);
    cluster.storeRecords(generateVersion(300));
    cluster.nodes.killNodes(names);
    for (String name : names) {
      copyTree(cluster.nodes.getDataDirectory(name), backups.resolve(name));
    }
    cluster.restoreNodes();
    Map<String, byte[]> current = generateVersion(301);
    cluster.storeRecords(current);

    cluster.nodes.killNodes(names);
    for (String name : names) {
      DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory(name));
      copyTree(backups.resolve(name), cluster.nodes.getDataDirectory(name));
    }
    cluster.restoreNodes();

    var unreadableCount = new AtomicInteger();
    TestCluster.runForEachId(
        current.keySet(),
        id ->
            cluster
                .client
                .sendAsync(0, ApiRequest.forRecord("GET", id))
                .thenAccept(
                    response -> {
                      assertThat(response.getStatus()).isIn(200, 503);
                      if (response.getStatus() == 200) {
                        assertThat(response.getBody()).as(id).isEqualTo(current.get(id));
                      } else if (response.getText().contains("page_unreadable")) {
                        unreadableCount.incrementAndGet();
                      }
                    }));
    assertThat(unreadableCount).hasPositiveValue();
  }

  /** Returns more bytes than the cache holds. */
  private static Map<String, byte[]> generateVersion(int version) {
    return generateVersion(version, UNCACHED_RECORD_COUNT);
  }

  private static Map<String, byte[]> generateVersion(int version, int recordCount) {
    return TestCluster.generateRecords("record", recordCount, BODY_BYTES, version);
  }

  private static void copyTree(Path source, Path target) throws IOException {
    CommandResult.run(
            new ProcessBuilder("cp", "-a", source.toString(), target.toString()), new byte[0])
        .assertSuccess();
  }
}
