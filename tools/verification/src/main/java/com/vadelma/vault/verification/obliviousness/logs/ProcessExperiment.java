package com.vadelma.vault.verification.obliviousness.logs;

import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.verification.inspection.FileSearch;
import com.vadelma.vault.verification.obliviousness.Finding;
import com.vadelma.vault.verification.obliviousness.Run;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Runs {@link AgePhases} on a local cluster of unmodified processes, and checks the request logs
 * and files of its providers. Each provider has three nodes, and so stores whole copies.
 */
public final class ProcessExperiment {
  private static final String ID_MARKER = "LeakageMarkerOfAnId";
  private static final String CONTENT_MARKER = "LeakageMarkerOfContent";
  private static final WriteOptions STORE_OPTIONS =
      WriteOptions.UNCONDITIONAL.withMediaType("application/" + CONTENT_MARKER);
  private static final int NODES_PER_PROVIDER = 3;
  private static final int STORE_CONCURRENCY = 200;
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

  private ProcessExperiment() {}

  /** Creates the cluster in {@code directory}, and deletes it if all checks pass. */
  public static List<Finding> runChecks(
      Run run, Path directory, UnaryOperator<LocalClusterOptions> optionsEditor)
      throws IOException {
    Path clusterDirectory = directory.resolve("cluster");
    LocalClusterOptions options =
        optionsEditor
            .apply(new LocalClusterOptions())
            .setShardSettings(run.settings())
            .setNodesPerProvider(NODES_PER_PROVIDER)
            .setShardCount(1)
            .setCacheMib(1)
            .setRequestLog(true)
            .setGatewayHeapMib(1024)
            .setProviderHeapMib(256);
    List<Finding> findings;
    try (LocalCluster cluster = LocalCluster.start(clusterDirectory, options)) {
      AgePhases phases = runWorkload(run, cluster);
      cluster.killNodes(cluster.getGatewayNames());
      cluster.stopAll();
      findings = checkProviders(run, cluster, phases);
    }
    if (findings.stream().allMatch(finding -> finding.verdict() == Finding.Verdict.NO_LEAK)) {
      DurableFiles.deleteRecursively(clusterDirectory);
    }
    return findings;
  }

  private static AgePhases runWorkload(Run run, LocalCluster cluster) throws IOException {
    try (var client =
        new VaultClient(
            ClientConfig.readClusterFile(cluster.getClusterFile())
                .setThreadCount(1)
                .setHttp2(true)
                .setRetryTimeout(RETRY_TIMEOUT))) {
      for (int first = 0; first < run.recordCount(); first += STORE_CONCURRENCY) {
        IntStream.range(first, Math.min(first + STORE_CONCURRENCY, run.recordCount()))
            .mapToObj(
                record -> client.putAsync(ID_MARKER + record, createBody(record), STORE_OPTIONS))
            .toList()
            .forEach(CompletableFuture::join);
      }
      return new AgePhases(run.length(), run.seed(), records -> runPhase(client, records));
    }
  }

  /** One record in ten repeats the marker, and the others are zeros. */
  private static byte[] createBody(int record) {
    String text = record % 10 == 0 ? CONTENT_MARKER.repeat(AgePhases.RECORD_BYTES) : "";
    return Arrays.copyOf(text.getBytes(StandardCharsets.US_ASCII), AgePhases.RECORD_BYTES);
  }

  private static long runPhase(VaultClient client, int[] records) {
    long startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    CompletableFuture<?> phaseEnd =
        new CompletableFuture<>()
            .completeOnTimeout(true, AgePhases.PHASE_DURATION.toNanos(), TimeUnit.NANOSECONDS);
    Arrays.stream(records)
        .mapToObj(
            record ->
                client
                    .getAsync(ID_MARKER + record)
                    .thenAccept(
                        stored -> {
                          if (stored.isEmpty()
                              || !Arrays.equals(stored.get().body(), createBody(record))) {
                            throw new IllegalStateException(
                                "record " + record + " is absent or has changed");
                          }
                        }))
        .toList()
        .forEach(CompletableFuture::join);
    phaseEnd.join();
    return startMicros;
  }

  private static List<Finding> checkProviders(Run run, LocalCluster cluster, AgePhases phases)
      throws IOException {
    var requests = new ArrayList<LoggedRequest>();
    var files = new ArrayList<Path>();
    var fileChecks = new FileChecks();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      List<String> names = cluster.getProviderNodeNames(provider);
      fileChecks.addNode(cluster.getDataDirectory(names.getFirst()));
      for (int index = 0; index < names.size(); index++) {
        ClusterFile.Node node = cluster.getNode(names.get(index));
        Path requestLog = Objects.requireNonNull(node.requestLog());
        requests.addAll(
            RequestLogReader.readRequests(requestLog, provider, provider * names.size() + index));
        files.addAll(FileSearch.listFiles(node.dataDirectory()));
        files.addAll(FileSearch.listFiles(node.bundleDirectory()));
        files.addAll(List.of(requestLog, cluster.getLogFile(node.name())));
      }
    }
    requests.sort(Comparator.comparingLong(LoggedRequest::timeMicros));
    var findings =
        new ArrayList<>(RequestLogChecks.checkRequests(requests, run.settings(), phases, false));
    findings.add(FileChecks.searchMarkers(files, List.of(ID_MARKER, CONTENT_MARKER)));
    findings.add(fileChecks.checkSlots());
    return findings;
  }
}
