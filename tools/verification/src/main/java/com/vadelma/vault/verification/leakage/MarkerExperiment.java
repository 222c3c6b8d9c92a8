package com.vadelma.vault.verification.leakage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.provider.ShareReader;
import com.vadelma.vault.verification.inspection.CheckResult;
import com.vadelma.vault.verification.inspection.FileSearch;
import com.vadelma.vault.verification.inspection.RandomnessTest;
import com.vadelma.vault.verification.instrumentation.InstrumentationOptions;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The exact checks on providers' files and heaps, on a cluster of processes with default settings.
 * Ids are a marker and a sequence number. One record in ten repeats a second marker, and the others
 * are all zeros. Every media type has the second marker too.
 */
final class MarkerExperiment {
  static final String NAME = "markers";
  private static final String ID_MARKER = "LeakageMarkerOfAnId";
  private static final String CONTENT_MARKER = "LeakageMarkerOfContent";
  private static final String CONTROL_MARKER = "LeakageMarkerOfTheControl";
  private static final List<String> MARKERS = List.of(ID_MARKER, CONTENT_MARKER);
  private static final WriteOptions STORE_OPTIONS =
      WriteOptions.UNCONDITIONAL.withMediaType("application/" + CONTENT_MARKER);
  private static final int RECORD_COUNT = 4000;
  private static final int CONCURRENCY = 64;

  private MarkerExperiment() {}

  static List<CheckResult> runChecks(Path directory, ClusterOverrides overrides)
      throws IOException, InterruptedException {
    return runChecks(directory, overrides, null);
  }

  /** Runs the same checks with a PostgreSQL server as provider 0. */
  static List<CheckResult> runPostgresqlChecks(Path directory, ClusterOverrides overrides)
      throws IOException, InterruptedException {
    try (var server =
        PostgresqlServer.startPrimary(StatementLog.createSettings(StatementLog.WHOLE_PARAMETERS))) {
      List<CheckResult> results = runChecks(directory, overrides, server);
      results.add(checkServerShares(server));
      results.add(checkServerFiles(server));
      return results;
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  /** A third marker, stored in the clear, is the control: the search must find it in each part. */
  private static CheckResult checkServerFiles(PostgresqlServer server)
      throws IOException, SQLException {
    // Twice, since a page header of the WAL can split one occurrence.
    server.executeSql("CREATE TABLE control AS SELECT '" + CONTROL_MARKER.repeat(2) + "'");
    server.shutDownCleanly();
    Path data = server.getDataDirectory();
    List<Path> partsWithoutControl =
        Stream.of(data.resolve("base"), data.resolve("pg_wal"), server.getLogFile())
            .filter(
                part ->
                    FileSearch.listFiles(part).parallelStream()
                        .noneMatch(file -> FileSearch.containsMarker(file, CONTROL_MARKER)))
            .toList();
    List<Path> files = new ArrayList<>(FileSearch.listFiles(data));
    files.add(server.getLogFile());
    List<Path> leakingFiles =
        files.parallelStream().filter(MarkerExperiment::containsAnyMarker).toList();
    return new CheckResult(
        "No id or content is in PostgreSQL's files, WAL or log",
        leakingFiles.isEmpty() && partsWithoutControl.isEmpty(),
        "found in %s of %d files; the control is missing in %s"
            .formatted(leakingFiles, files.size(), partsWithoutControl));
  }

  private static CheckResult checkServerShares(PostgresqlServer server) throws SQLException {
    var test = new RandomnessTest(true);
    try (var connection = server.openConnection();
        var rows =
            connection.createStatement().executeQuery("SELECT share FROM vadelma_v1_shares")) {
      while (rows.next()) {
        test.addSample(rows.getBytes(1));
      }
    }
    return test.toResult("PostgreSQL's shares pass randomness tests");
  }

  private static List<String> listFirstNodes(LocalCluster nodes) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .boxed()
        .flatMap(provider -> nodes.getProviderNodeNames(provider).stream().limit(1))
        .toList();
  }

  private static List<CheckResult> runChecks(
      Path directory, ClusterOverrides overrides, @Nullable PostgresqlServer server)
      throws IOException, InterruptedException {
    var cluster =
        new InstrumentedCluster(
            directory.resolve("cluster"),
            InstrumentedCluster.createOptions(overrides, server).setCacheMib(1),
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
          index -> client.putAsync(ID_MARKER + index, createBody(index), STORE_OPTIONS));
      WorkloadDriver.sendOperations(
          RECORD_COUNT / 4, CONCURRENCY, 0, index -> client.getAsync(ID_MARKER + index));
      results.add(checkHeaps(nodes, cluster.findLeader(client), directory));
    }
    List<ProviderRequestLog> logs = cluster.readLogs(server);
    results.add(checkFiles(nodes));
    results.add(checkShares(nodes));
    results.addAll(RequestLogChecks.checkLogs(logs));
    results.addAll(RoundChecks.checkLogs(logs, true));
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
    for (String name : listFirstNodes(nodes)) {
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
    for (String name : listFirstNodes(nodes)) {
      Path dataDirectory = nodes.getDataDirectory(name);
      try (ShareReader reader = ShareReader.open(dataDirectory)) {
        reader
            .listShares()
            .forEach(share -> reader.readShare(share.label()).ifPresent(test::addSample));
      }
    }
    return test.toResult("Shares pass randomness tests");
  }
}
