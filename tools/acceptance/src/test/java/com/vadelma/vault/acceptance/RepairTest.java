package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.provider.ShareReader;
import com.vadelma.vault.provider.ShareReader.StoredShare;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Provider 2 has three copies. The others have 4+2 stripes, and provider 0 also a spare node.
 * Pieces are counted at the nodes.
 */
class RepairTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int REPLACEMENT_SECONDS = 3;

  private static TestCluster cluster;
  private static StorageClient storage;
  private static Map<String, byte[]> records;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestCluster.start(
            TestCluster.createOptions()
                .setShardCount(2)
                .setNodesPerProvider(7)
                .setTopologyEditor(
                    topology ->
                        topology.withMembers(
                            topology.gateways(),
                            topology.nodes().stream()
                                .filter(node -> !node.name().matches("p[13]-n6|p2-n[3-6]"))
                                .toList()))
                .setShardSettings(new ShardSettings(4000, 86_400, REPLACEMENT_SECONDS)));
    storage = new StorageClient(cluster.nodes, "g0");
    overwriteRecords();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    storage.close();
    cluster.close();
  }

  @AfterEach
  void checkRecords() throws IOException {
    cluster.restoreNodes();
    cluster.assertRecords(records);
  }

  @Test
  void lateNodesCatchUp() throws IOException {
    cluster.nodes.killNodes(List.of("p1-n0", "p2-n0"));
    overwriteRecords();
    assertThat(countCopies(2).values()).contains(2);
    assertThat(listIncompleteExtents(1)).isNotEmpty();
    waitUntil("status shows a backlog", () -> getRepairBacklog() > 0);
    cluster.restoreNodes();
    waitUntilRedundant(1);
    waitUntilRedundant(2);
  }

  @Test
  void twoEmptyNodesRecopyFromTheThird() throws IOException {
    waitUntilRedundant(2);
    replaceDisks(List.of("p2-n0", "p2-n1"));
    waitUntilRedundant(2);
  }

  /** The second loss leaves only four pieces of each stripe, two of which the repair wrote. */
  @Test
  void stripesOfTwoEmptyNodesAreRewrittenAndSurviveTheLossOfTwoOthers() throws IOException {
    waitUntilRedundant(1);
    assertThat(listPieces(1).values()).anyMatch(labelsByNode -> labelsByNode.size() == 6);

    replaceDisks(List.of("p1-n0", "p1-n5"));
    waitUntilRedundant(1);

    cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
    replaceDisks(List.of("p1-n1", "p1-n3"));
    cluster.assertRecords(records);
    waitUntilRedundant(1);
    assertThat(cluster.sumMetric("vadelma_kept_extents")).as("extents with a lost slot").isZero();
  }

  @Test
  void rolledBackNodeCatchesUpAndDropsDeletedExtents(@TempDir Path snapshot) throws IOException {
    String name = "p3-n0";
    Path directory = cluster.nodes.getDataDirectory(name);
    Set<Label> oldLabels = countCopies(3).keySet();
    cluster.nodes.killNode(name);
    copyFiles(directory, snapshot);
    cluster.restoreNodes();
    var deletedLabels = new HashSet<>(oldLabels);
    waitUntil(
        "a job deletes an old extent",
        () -> {
          overwriteRecords();
          return !countCopies(3).keySet().containsAll(oldLabels);
        });
    waitUntilRedundant(3);
    deletedLabels.removeAll(countCopies(3).keySet());
    cluster.nodes.killNode(name);
    DurableFiles.deleteRecursively(directory);
    copyFiles(snapshot, Files.createDirectories(directory));
    cluster.restoreNodes();
    waitUntilRedundant(3);
    assertThat(countCopies(3).keySet()).doesNotContainAnyElementsOf(deletedLabels);
  }

  /** No client reads the corrupt items, so only the scrub can start the repair. */
  @Test
  void scrubFindsBitRotAndRepairRewritesEachCorruptExtent() throws IOException {
    String name = "p1-n1";
    waitUntilRedundant(1);
    Map<Label, List<Set<Label>>> pieces = listPieces(1);
    Set<Label> corruptExtents =
        corruptShares(name, pieces.keySet()).keySet().stream()
            .map(StoredShare::extent)
            .collect(Collectors.toSet());
    assertThat(corruptExtents).anyMatch(extent -> pieces.get(extent).size() == 6);

    waitUntil(
        "the node reports it",
        () -> Files.readString(cluster.nodes.getLogFile(name)).contains("corrupt share"));
    waitUntil(
        "each corrupt extent is deleted at all nodes",
        () -> Collections.disjoint(listPieces(1).keySet(), corruptExtents));
    waitUntilRedundant(1);
    assertThat(cluster.sumMetric("vadelma_kept_extents")).as("extents with a lost slot").isZero();
  }

  @Test
  void spareReplacesAbsentNodeWhoseCopiesAreDeletedOnReturn() throws IOException {
    waitUntilRedundant(0);
    String name = "p0-n0";
    assertThat(listLabels(name, findOwners(0))).isNotEmpty();
    cluster.nodes.killNode(name);
    waitUntilRedundant(0);
    cluster.restoreNodes();
    waitUntilRedundant(0);
  }

  /** Kills the nodes {@code names}, empties their disks, and starts all nodes that are down. */
  private static void replaceDisks(List<String> names) throws IOException {
    cluster.nodes.killNodes(names);
    for (String name : names) {
      DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory(name));
    }
    cluster.restoreNodes();
  }

  private static void overwriteRecords() {
    records = TestCluster.generateRecords("repair", 600, 2000, System.nanoTime());
    cluster.storeRecords(records);
  }

  /**
   * Flips a bit in the first share of each of {@code extents}, and in every 50th after it, on the
   * disk of node {@code name}. Returns the original bytes.
   */
  private static Map<StoredShare, byte[]> corruptShares(String name, Set<Label> extents)
      throws IOException {
    var originals = new HashMap<StoredShare, byte[]>();
    var shareCounts = new HashMap<Label, Integer>();
    try (var reader = ShareReader.open(cluster.nodes.getDataDirectory(name))) {
      for (StoredShare share : reader.listShares()) {
        if (extents.contains(share.extent())
            && shareCounts.merge(share.extent(), 1, Integer::sum) % 50 == 1) {
          byte[] original = reader.readShare(share.label()).orElseThrow();
          originals.put(share, original);
          try (var file = new RandomAccessFile(share.file().toFile(), "rw")) {
            file.seek(share.position());
            file.write(original[0] ^ 1);
          }
        }
      }
    }
    return originals;
  }

  /** Waits until each extent has all its pieces and the backlog is empty. */
  private static void waitUntilRedundant(int provider) throws IOException {
    assertThat(
            Polling.waitUntil(
                TIMEOUT,
                () -> listIncompleteExtents(provider).isEmpty() && getRepairBacklog() == 0))
        .as(
            "provider %d has all pieces; backlog %d, piece counts of incomplete extents %s",
            provider, getRepairBacklog(), listIncompleteExtents(provider))
        .isTrue();
  }

  private static void waitUntil(String description, Polling.Condition condition)
      throws IOException {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).as(description).isTrue();
  }

  private static int getRepairBacklog() throws IOException {
    int backlog = 0;
    for (int index = 0; index < cluster.nodes.getGatewayNames().size(); index++) {
      ApiResponse status = cluster.client.send(index, ApiRequest.of("GET", "/v1/status"));
      for (var shard : Json.MAPPER.readTree(status.getText()).get("shards")) {
        backlog += shard.path("leader").path("repair_backlog_extents").asInt();
      }
    }
    return backlog;
  }

  /** Returns the piece counts by node of each extent that is not complete. */
  private static List<List<Integer>> listIncompleteExtents(int provider) throws IOException {
    return listPieces(provider).values().stream()
        .filter(labelsByNode -> !isComplete(labelsByNode))
        .map(labelsByNode -> labelsByNode.stream().map(Set::size).toList())
        .toList();
  }

  /** Returns whether three nodes have equal labels, or six have disjoint ones. */
  private static boolean isComplete(List<Set<Label>> labelsByNode) {
    return switch (labelsByNode.size()) {
      case 3 -> Set.copyOf(labelsByNode).size() == 1;
      case 6 -> mergeLabels(labelsByNode).size() == labelsByNode.stream().mapToInt(Set::size).sum();
      default -> false;
    };
  }

  private static Set<Label> mergeLabels(List<Set<Label>> labelsByNode) {
    return labelsByNode.stream().flatMap(Set::stream).collect(Collectors.toSet());
  }

  private static Map<Label, Integer> countCopies(int provider) throws IOException {
    return listPieces(provider).values().stream()
        .flatMap(List::stream)
        .flatMap(Set::stream)
        .collect(Collectors.toMap(label -> label, _ -> 1, Integer::sum));
  }

  /** Returns, by extent, the labels of each running node that holds some of it. */
  private static Map<Label, List<Set<Label>>> listPieces(int provider) throws IOException {
    Set<Long> owners = findOwners(provider);
    var pieces = new HashMap<Label, List<Set<Label>>>();
    for (String name : cluster.nodes.getProviderNodeNames(provider)) {
      if (cluster.nodes.isRunning(name)) {
        waitUntil(
            name + " replies",
            () -> storage.call(name, new Request.Probe()) instanceof Response.Done);
        listLabels(name, owners)
            .forEach(
                (extent, labels) ->
                    pieces.computeIfAbsent(extent, _ -> new ArrayList<>()).add(labels));
      }
    }
    return pieces;
  }

  private static Set<Long> findOwners(int provider) throws IOException {
    try (var reader = ShareReader.open(cluster.nodes.getDataDirectory("p" + provider + "-n2"))) {
      return reader.listShares().stream().map(StoredShare::owner).collect(Collectors.toSet());
    }
  }

  private static Map<Label, Set<Label>> listLabels(String name, Set<Long> owners) {
    var labels = new HashMap<Label, Set<Label>>();
    for (long owner : owners) {
      for (Response.ExtentSummary summary : StorageContract.listExtents(storage, name, owner)) {
        var listing =
            (Response.Labels) storage.call(name, new Request.ListLabels(summary.extent()));
        labels.put(summary.extent(), new HashSet<>(listing.labels()));
      }
    }
    return labels;
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (var files = Files.list(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
  }
}
