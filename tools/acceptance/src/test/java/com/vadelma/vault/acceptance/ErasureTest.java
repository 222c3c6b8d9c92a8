package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.acceptance.ObservedGatewayMain.Page;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.membership.ClusterReport;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

@PagedEngineOnly
class ErasureTest {
  private static final Duration DEADLINE = Duration.ofSeconds(20);
  private static final int PATTERN_BYTES = 32;

  @Test
  void sharesAndPadSeedsOfDeletedAndReplacedRecordsLeaveEveryDiskOfAnIdleCluster()
      throws Exception {
    try (var cluster =
        TestCluster.start(
            ProviderDisks.createOptions(DEADLINE.toSeconds()).setNodesPerProvider(6))) {
      var disks = new ProviderDisks(cluster.nodes);
      Map<String, byte[]> kept = TestCluster.generateRecords("kept", 200, 1000, 1);
      cluster.storeRecords(kept);
      Map<String, byte[]> erased = TestCluster.generateRecords("erased", 2, 1000, 2);
      cluster.storeRecords(erased);

      // The first bytes of each share: the search must find them while the records are alive.
      var patterns = new HashSet<String>();
      for (String id : erased.keySet()) {
        readLatestShares(disks, id, erased.get(id))
            .forEach(share -> patterns.add(new String(share, 0, PATTERN_BYTES, ISO_8859_1)));
      }
      assertThat(countFoundPatterns(disks.listFiles(), patterns)).isEqualTo(patterns.size());

      // With the keyring, a seed and one provider's old disk rebuild the pages that close there.
      Set<String> seeds = GatewayDisks.findPadSeeds(cluster.nodes);
      assertThat(countFoundPatterns(GatewayDisks.listFiles(cluster.nodes), seeds)).isPositive();

      // Relocation may have copied the old versions into more pages.
      var oldPages = new HashSet<>(disks.findPages("erased/1"));
      kept.put("erased/1", new byte[] {1});
      cluster.client.put("erased/1", kept.get("erased/1"));
      cluster.client.delete("erased/0");
      Instant deleteTime = Instant.now();
      assertThat(isReportedAsErased(cluster, deleteTime)).isFalse();
      Thread.sleep(DEADLINE);
      assertThat(countFoundPatterns(GatewayDisks.listFiles(cluster.nodes), seeds))
          .as("pad seeds left on the gateways, of %d", seeds.size())
          .isZero();

      var providerNames =
          cluster.nodes.getNodes().stream()
              .filter(node -> !node.hasGatewayRole())
              .map(node -> node.name())
              .toList();
      for (String name : providerNames) {
        cluster.nodes.pauseNode(name);
      }
      assertThat(countFoundPatterns(disks.listFiles(), patterns))
          .as("shares left in any file")
          .isZero();
      oldPages.addAll(disks.findPages("erased/0"));
      for (Page page : oldPages) {
        assertThat(disks.readShares(page)).as("shares left of slot %d", page.slot()).isEmpty();
      }
      cluster.restoreNodes();
      cluster.assertRecords(kept);
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(2), () -> isReportedAsErased(cluster, deleteTime)))
          .isTrue();
      assertThat(cluster.sumMetric("vadelma_erased_before_timestamp_seconds")).isPositive();
    }
  }

  /** Polls, because the sweep may be moving the record, and a page is listed before its put. */
  private static List<byte[]> readLatestShares(ProviderDisks disks, String id, byte[] body)
      throws IOException {
    var shares = new ArrayList<byte[]>();
    boolean hasOpened =
        Polling.waitUntil(
            DEADLINE,
            () -> {
              Page page = disks.findPages(id).getLast();
              shares.clear();
              shares.addAll(disks.readShares(page));
              return disks.openPage(page, shares).orElse(List.of()).stream()
                  .anyMatch(entry -> Arrays.equals(entry.data(), body));
            });
    assertThat(hasOpened).as("the latest page of %s holds its body", id).isTrue();
    return shares;
  }

  private static boolean isReportedAsErased(TestCluster cluster, Instant deleteTime)
      throws IOException {
    String time =
        Json.fromBytes(cluster.runCli("status", "--json").output(), ClusterReport.class)
            .erasedBefore();
    return time != null && Instant.parse(time).isAfter(deleteTime);
  }

  /** Searches every byte of every file, recycled ones included. */
  private static int countFoundPatterns(List<File> files, Set<String> patterns) throws IOException {
    var found = new HashSet<String>();
    for (File file : files) {
      try {
        String content = Files.readString(file.toPath(), ISO_8859_1);
        patterns.stream().filter(content::contains).forEach(found::add);
      } catch (NoSuchFileException deleted) {
        continue;
      }
    }
    return found.size();
  }
}
