package com.vadelma.vault.verification.faults;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.history.Call;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.history.Violation;
import com.vadelma.vault.history.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The recorded load on one cluster, and the checks on it. Each check throws if it fails. */
public final class RecordedRun implements AutoCloseable {
  /** Bounds every wait. It allows for 27 JVMs that start on two busy cores. */
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Enough to reach every shard, and few enough that lost records are not overwritten. */
  private static final int PROBE_RECORD_COUNT = 32;

  private static final int REPORTED_VIOLATION_COUNT = 3;
  private static final int MAX_FAILURE_PERCENT = 1;

  /** Fewer calls than this mean that the clients hang. */
  private static final int MIN_CALL_COUNT = 20;

  private final HistoryRecorder recorder;
  private final VaultClient client;
  private final LoadGenerator load;
  private final Workload workload;
  private final int recordCount;
  private final List<String> recordIds;

  /** The size of the load. */
  public record LoadSettings(long seed, int recordCount, int clientCount, int unitBytes) {
    /** The size around which the bodies of the suite's own clusters are drawn. */
    public static final int SMALL_UNIT_BYTES = 1024;

    public static final int LARGE_UNIT_BYTES = 3072;
  }

  public RecordedRun(Path clusterFile, LoadSettings settings, HistoryRecorder recorder)
      throws IOException {
    this.recorder = recorder;
    recordCount = settings.recordCount();
    client =
        new VaultClient(
            ClientConfig.readClusterFile(clusterFile)
                .disableRetries()
                .setThreadCount(2)
                .setRouteCacheSize(0)
                .setAttemptTimeout(Duration.ofSeconds(4)));
    String idPrefix = "verify-faults/" + UUID.randomUUID().toString().substring(0, 8) + "/";
    workload = new Workload(settings.seed(), idPrefix, recordCount, settings.unitBytes());
    recordIds = workload.getRecordIds();
    load =
        new LoadGenerator(new RecordingClient(client, recorder), workload, settings.clientCount());
  }

  VaultClient getClient() {
    return client;
  }

  /** Returns the ids of the load that belong to {@code shards}. Every shard must be served. */
  Set<String> selectRecordIds(Set<Integer> shards) {
    return recordIds.stream()
        .map(id -> Map.entry(id, client.sendAsync(0, ApiRequest.forRecord("HEAD", id))))
        .toList()
        .stream()
        .filter(
            entry ->
                shards.contains(
                    Integer.valueOf(entry.getValue().join().getHeader("vadelma-shard"))))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Limits the refused or unknown among the selected calls that began after {@code startNanos}. */
  void checkFailureRate(long startNanos, Predicate<Call> isSelected) {
    List<Call> calls = listCallsSince(startNanos).stream().filter(isSelected).toList();
    List<Call> failures = calls.stream().filter(call -> !call.hasDefiniteAnswer()).toList();
    if (calls.size() < MIN_CALL_COUNT
        || 100 * failures.size() > MAX_FAILURE_PERCENT * calls.size()) {
      throw new CheckFailedException(
          "SERVICE_CONTINUES: %d of %d calls failed, but the limit is %d%% of at least %d; first: %s"
              .formatted(
                  failures.size(),
                  calls.size(),
                  MAX_FAILURE_PERCENT,
                  MIN_CALL_COUNT,
                  failures.stream().findFirst()));
    }
  }

  private List<Call> listCallsSince(long startNanos) {
    return recorder.getHistory().calls().stream()
        .filter(call -> call.startNanos() >= startNanos)
        .toList();
  }

  public void storeAllRecords() {
    checkCompleted(load.storeRecords(recordCount, TIMEOUT), "storing every record");
  }

  public void startLoad() {
    load.startClients();
  }

  void stopLoad() {
    load.stopClients();
  }

  /** Waits until a fetch of every record has succeeded. It overwrites none. */
  void checkAllRecordsReadable() {
    checkCompleted(load.fetchAllRecords(TIMEOUT), "fetching every record");
  }

  /** Waits until stores on all shards and a fetch of every record have succeeded. */
  void checkService() {
    checkCompleted(load.storeRecords(getSampleSize(), TIMEOUT), "storing records");
    checkAllRecordsReadable();
  }

  int getSampleSize() {
    return Math.min(recordCount, PROBE_RECORD_COUNT);
  }

  /** Fetches a sample of the records at one gateway, once each, and returns the answered ids. */
  Set<String> fetchSample(int gatewayIndex) {
    return load.sendOnce(gatewayIndex, listSampleIds(), Workload.Request::createFetch);
  }

  /** Stores that sample at one gateway, once each, and returns whether all stores succeeded. */
  boolean storeSample(int gatewayIndex) {
    return load.sendOnce(gatewayIndex, listSampleIds(), workload::createStore).size()
        == getSampleSize();
  }

  private List<String> listSampleIds() {
    return recordIds.subList(0, getSampleSize());
  }

  /** Waits until the gateways report every node reachable and nothing left to repair. */
  void checkRedundancy() throws IOException {
    if (!Polling.waitUntil(TIMEOUT, () -> ClusterHealth.findProblems(client).isEmpty())) {
      throw new CheckFailedException(
          "REDUNDANCY_RETURNS: after %d s: %s"
              .formatted(TIMEOUT.toSeconds(), ClusterHealth.findProblems(client)));
    }
  }

  /** Stops the load, reads every record back and checks the whole history so far. */
  public void checkHistory() {
    load.stopClients();
    load.fetchAllRecords(TIMEOUT);
    List<Violation> violations = HistoryChecker.findViolations(recorder.getHistory());
    if (!violations.isEmpty()) {
      throw new CheckFailedException(
          violations.stream()
              .limit(REPORTED_VIOLATION_COUNT)
              .map(Violation::formatReport)
              .collect(Collectors.joining("\n", violations.size() + " violations\n", "")));
    }
  }

  /** Returns the counts of the calls that started after {@code startNanos}. */
  public String summarizeCalls(long startNanos) {
    List<Call> calls = listCallsSince(startNanos);
    return "%,d calls, %,d refused or unknown"
        .formatted(calls.size(), calls.stream().filter(call -> !call.hasDefiniteAnswer()).count());
  }

  private void checkCompleted(boolean completed, String activity) {
    if (!completed) {
      throw new CheckFailedException(
          "SERVICE_RETURNS: %s did not finish within %d s; status: %s; last failure: %s"
              .formatted(
                  activity,
                  TIMEOUT.toSeconds(),
                  ClusterHealth.findProblems(client),
                  recorder.getHistory().calls().reversed().stream()
                      .filter(call -> !call.hasDefiniteAnswer())
                      .findFirst()));
    }
  }

  @Override
  public void close() {
    try (client) {
      load.stopClients();
    }
  }
}
