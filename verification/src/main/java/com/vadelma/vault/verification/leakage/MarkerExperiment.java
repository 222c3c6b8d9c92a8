package com.vadelma.vault.verification.leakage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.provider.ShareReader;
import com.vadelma.vault.verification.instrumentation.InstrumentationOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The exact checks on providers' files and heaps, on a cluster of processes with default settings.
 * Ids are a marker and a sequence number. One record in ten repeats a second marker, and the others
 * are all zeros.
 */
final class MarkerExperiment {
  static final String NAME = "markers";
  private static final String ID_MARKER = "LeakageMarkerOfAnId";
  private static final String CONTENT_MARKER = "LeakageMarkerOfContent";
  private static final List<String> MARKERS = List.of(ID_MARKER, CONTENT_MARKER);
  private static final int RECORD_COUNT = 4000;
  private static final int CONCURRENCY = 64;

  private MarkerExperiment() {}

  static List<CheckResult> runChecks(Path directory) throws IOException, InterruptedException {
    var cluster =
        new InstrumentedCluster(
            directory.resolve("cluster"),
            new LocalClusterOptions().setCacheMib(1),
            new InstrumentationOptions(null, Set.of(), 0),
            false);
    LocalCluster nodes = cluster.nodes;
    List<CheckResult> results = new ArrayList<>();
    try (cluster;
        VaultClient client = cluster.startAll()) {
      WorkloadDriver.sendOperations(
          RECORD_COUNT,
          CONCURRENCY,
          0,
          index -> client.putAsync(ID_MARKER + index, createBody(index)));
      WorkloadDriver.sendOperations(
          RECORD_COUNT / 4, CONCURRENCY, 0, index -> client.getAsync(ID_MARKER + index));
      results.add(checkHeaps(nodes, cluster.findLeader(client), directory));
    }
    List<ProviderLog> logs = ProviderLog.readLogs(nodes.getDescription());
    results.add(checkFiles(nodes));
    results.add(checkShares(nodes));
    results.addAll(LogChecks.checkLogs(logs, true));
    return results;
  }

  private static byte[] createBody(int index) {
    return index % 10 == 0 ? CONTENT_MARKER.repeat(90).getBytes(US_ASCII) : new byte[2048];
  }

  private static boolean containsAnyMarker(Path file) {
    return MARKERS.stream().anyMatch(marker -> FileSearch.containsMarker(file, marker));
  }

  /** The leader's heap is the control: the same search must find both markers in it. */
  private static CheckResult checkHeaps(LocalCluster nodes, String leader, Path directory)
      throws IOException, InterruptedException {
    Path dump = directory.resolve("heap.hprof");
    List<String> leakingNodes = new ArrayList<>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      String name = nodes.getProviderNodeNames(provider).getFirst();
      dumpHeap(nodes, name, dump);
      if (containsAnyMarker(dump)) {
        leakingNodes.add(name);
      }
    }
    dumpHeap(nodes, leader, dump);
    boolean isFoundAtLeader =
        MARKERS.stream().allMatch(marker -> FileSearch.containsMarker(dump, marker));
    Files.delete(dump);
    return new CheckResult(
        "No id or content is in a provider's heap",
        leakingNodes.isEmpty() && isFoundAtLeader,
        "found in " + leakingNodes + "; the leader's heap, as control: " + isFoundAtLeader);
  }

  /** The dump includes unreachable objects. */
  private static void dumpHeap(LocalCluster nodes, String name, Path dump)
      throws IOException, InterruptedException {
    Files.deleteIfExists(dump);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                Long.toString(nodes.findPid(name).orElseThrow()),
                "GC.heap_dump",
                "-all",
                dump.toAbsolutePath().toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), US_ASCII);
    if (process.waitFor() != 0 || !Files.exists(dump)) {
      throw new IOException("jcmd did not dump the heap of " + name + ": " + output);
    }
  }

  private static CheckResult checkFiles(LocalCluster nodes) {
    List<Path> files = new ArrayList<>();
    for (ClusterFile.Node node : nodes.getNodes()) {
      if (!node.hasGatewayRole()) {
        files.addAll(FileSearch.listFiles(node.dataDirectory()));
        files.addAll(FileSearch.listFiles(node.bundleDirectory()));
        files.add(Objects.requireNonNull(node.requestLog()));
        files.add(nodes.getLogFile(node.name()));
      }
    }
    List<Path> leakingFiles =
        files.parallelStream().filter(MarkerExperiment::containsAnyMarker).toList();
    return new CheckResult(
        "No id or content is in a provider's files or logs",
        leakingFiles.isEmpty(),
        "found in " + leakingFiles + " of " + files.size() + " files");
  }

  /** Tests each provider's shares in the order in which one node received them. */
  private static CheckResult checkShares(LocalCluster nodes) throws IOException {
    var test = new RandomnessTest(true);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      Path dataDirectory = nodes.getDataDirectory(nodes.getProviderNodeNames(provider).getFirst());
      try (ShareReader reader = ShareReader.open(dataDirectory)) {
        reader
            .listShares()
            .forEach(share -> reader.readShare(share.label()).ifPresent(test::addSample));
      }
    }
    return test.toResult("Shares pass randomness tests");
  }
}
