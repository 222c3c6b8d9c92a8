package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.audit.AuditEntry;
import com.vadelma.vault.gateway.audit.AuditQuery;
import com.vadelma.vault.gateway.endpoints.AuditRoutes;
import com.vadelma.vault.network.ApiHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Undoes one credential's writes with the audit log and a backup. Confined to one thread. */
public final class Restorer {
  /** Covers the differences between the gateways' clocks, one of which dated the backup. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(5);

  /** Exceeds the time for which an idempotency key lasts. */
  private static final Duration REPETITION_WINDOW = Duration.ofMinutes(30);

  /** The rounds without a successful write after which {@link #applySteps} fails. */
  private static final int MAX_FAILED_ROUNDS = 3;

  private static final int MAX_QUERY_BYTES = 8 << 20;

  private final BulkClient client;
  private final Instant backupStart;
  private final List<ImportInput> parts = new ArrayList<>();
  private final Map<String, RecordHistory> histories = new TreeMap<>();
  private final Set<String> unknownOutcomeIds = new HashSet<>();
  private final Set<String> auditGaps = new LinkedHashSet<>();
  private final Set<String> earlierAuditGaps = new LinkedHashSet<>();

  public Restorer(BulkClient client, Path backup, BackupKeys keys) throws IOException {
    this.client = client;
    ExportManifest manifest = ExportManifest.readFinished(backup);
    keys.checkManifest(backup, manifest);
    if (manifest.startTime() == null || !Boolean.TRUE.equals(manifest.envelopes())) {
      throw new ConfigException(
          backup
              + " has no ETags; give an export that was made with --encrypt-to or --envelopes, by"
              + " release 0.3.0 or later");
    }
    backupStart = Instant.parse(manifest.startTime());
    for (int partition = 0; partition < manifest.partitionCount(); partition++) {
      Path file = manifest.getFile(backup, partition);
      parts.add(new ImportInput(new InputFile(file, true, manifest.findSha256(file)), keys));
    }
  }

  /** Returns why the audit log may lack writes since the backup, which makes the plan unsafe. */
  public Set<String> getAuditGaps() {
    return auditGaps;
  }

  /** Returns the gaps before the backup. They can only leave records out of the plan. */
  public List<String> listEarlierAuditGaps() {
    return earlierAuditGaps.stream().filter(gap -> !auditGaps.contains(gap)).toList();
  }

  /**
   * Returns a step for each record with a write that {@code selection} matches. Changes nothing.
   */
  public List<RestoreStep> planSteps(AuditQuery selection) throws IOException {
    readSelectedWrites(selection);
    if (histories.isEmpty()) {
      // Matches nothing, but reports the gaps, which may hold all of the selected writes.
      searchAudit(
          AuditQuery.ofWrites(Set.of(), backupStart.minus(CLOCK_TOLERANCE)), auditGaps, _ -> {});
      return List.of();
    }
    readBackupEtags();
    findEarlierBackupVersions(Instant.ofEpochMilli(selection.parseFromMillis()));
    return planRecords(histories.keySet());
  }

  private List<RestoreStep> planRecords(Set<String> ids) throws IOException {
    var window = new OperationWindow();
    ids.forEach(id -> window.addOperation(readCurrentEtag(id), 0));
    window.awaitAll();
    // Reads the log last, so that it has the writer of each version that was just seen. A search
    // waits for the deletes in flight, and any later delete invalidates the record's ETag.
    readAllWrites(ids);
    readFirstRequests(ids);
    findBackupReads(ids);
    return ids.stream().map(this::planRecord).toList();
  }

  private CompletableFuture<?> readCurrentEtag(String id) {
    RecordHistory history = getHistory(id);
    ApiRequest request =
        ApiRequest.forRecord("HEAD", id).withHeader(ApiHeaders.WATCH_ABSENCE, "true");
    return client
        .submitOperation(vault -> vault.callAsync(request))
        .thenAccept(
            response -> {
              history.currentEtag = response.getHeader("etag");
              history.absenceEtag = response.getHeader(ApiHeaders.ABSENCE_ETAG);
            });
  }

  private RestoreStep planRecord(String id) {
    RecordHistory history = getHistory(id);
    RestoreStep step = history.planStep(backupStart);
    return isRecreation(step) && history.absenceEtag == null
        ? new RestoreStep(
            RestoreStep.Action.UNRESTORABLE,
            id,
            null,
            "a gateway of a release before 0.4.0 cannot exclude a concurrent delete; finish the"
                + " upgrade")
        : step;
  }

  private static boolean isRecreation(RestoreStep step) {
    return step.action() == RestoreStep.Action.RESTORE && step.etag() == null;
  }

  private void readSelectedWrites(AuditQuery selection) throws IOException {
    var credentialIds = new TreeSet<String>();
    searchAudit(
        selection,
        earlierAuditGaps,
        write -> {
          if (write.id() == null || write.credentialId() == null) {
            auditGaps.add(describeOldEntry(write));
          } else {
            credentialIds.add(write.credentialId());
            histories.computeIfAbsent(write.id(), RecordHistory::new).addSelectedWrite(write);
            if (write.status() == 504) {
              unknownOutcomeIds.add(write.id());
            }
          }
        });
    if (credentialIds.size() > 1) {
      throw new ConfigException(
          "the credentials " + credentialIds + " all match; choose one with --credential-id");
    }
  }

  /** Also drops the parts that hold none of the records. */
  private void readBackupEtags() {
    Set<ImportInput> neededParts = ConcurrentHashMap.newKeySet();
    readParts(
        (part, record) -> {
          RecordHistory history = histories.get(record.id());
          if (history != null) {
            history.backupEtag = record.etag();
            neededParts.add(part);
          }
        });
    parts.retainAll(neededParts);
  }

  /**
   * A store with an unknown outcome has no ETag in the log, so the backup may hold its version,
   * unless the export read the record before {@code from}.
   */
  private void findEarlierBackupVersions(Instant from) throws IOException {
    if (!backupStart.isBefore(from)) {
      return;
    }
    String start = backupStart.minus(CLOCK_TOLERANCE).toString();
    String end = from.minus(CLOCK_TOLERANCE).toString();
    for (Set<String> ids : partitionIds(unknownOutcomeIds)) {
      searchAudit(
          new AuditQuery(ids, null, null, null, null, start, end, false),
          auditGaps,
          entry -> {
            RecordHistory history = entry.id() == null ? null : histories.get(entry.id());
            if (history != null && Objects.equals(entry.etag(), history.backupEtag)) {
              history.isBackupVersionEarlier = true;
            }
          });
    }
  }

  private void readAllWrites(Set<String> allIds) throws IOException {
    allIds.forEach(id -> getHistory(id).clearOtherWrites());
    for (Set<String> ids : partitionIds(allIds)) {
      searchAudit(
          AuditQuery.ofWrites(ids, backupStart.minus(CLOCK_TOLERANCE)),
          auditGaps,
          write -> {
            RecordHistory history = write.id() == null ? null : histories.get(write.id());
            if (history == null) {
              auditGaps.add(describeOldEntry(write));
            } else {
              history.addWrite(write);
            }
          });
    }
  }

  /** Ignores audit gaps, which only leave a repetition unmatched and so without an order. */
  private void readFirstRequests(Set<String> allIds) throws IOException {
    var unmatchedIds = new HashSet<>(allIds);
    unmatchedIds.removeIf(id -> !getHistory(id).hasUnmatchedRepetition());
    for (Set<String> ids : partitionIds(unmatchedIds)) {
      AuditSearch.searchLogs(
          client.getClient(),
          AuditQuery.ofWrites(ids, backupStart.minus(REPETITION_WINDOW)),
          write -> {
            if (write.id() != null) {
              getHistory(write.id()).addEarlierWrite(write);
            }
          });
    }
  }

  /** A write of release 0.3.0 names no replaced version, but the export's own events have it. */
  private void findBackupReads(Set<String> allIds) throws IOException {
    var unconfirmedIds = new HashSet<>(allIds);
    unconfirmedIds.removeIf(id -> !getHistory(id).lacksEvidenceOfBackupVersion());
    String start = backupStart.minus(CLOCK_TOLERANCE).toString();
    for (Set<String> ids : partitionIds(unconfirmedIds)) {
      searchAudit(
          new AuditQuery(ids, null, null, null, null, start, null, false),
          auditGaps,
          entry -> {
            RecordHistory history = entry.id() == null ? null : histories.get(entry.id());
            if (history != null && Objects.equals(entry.etag(), history.backupEtag)) {
              history.isBackupVersionRead = true;
            }
          });
    }
  }

  /** Splits {@code ids} into sets of about {@link #MAX_QUERY_BYTES}. */
  private static List<Set<String>> partitionIds(Set<String> ids) {
    var partitions = new ArrayList<Set<String>>();
    int queryBytes = MAX_QUERY_BYTES;
    for (String id : ids) {
      if (queryBytes >= MAX_QUERY_BYTES) {
        partitions.add(new HashSet<>());
        queryBytes = 0;
      }
      partitions.getLast().add(id);
      queryBytes += Json.toBytes(id).length + 1;
    }
    return partitions;
  }

  private RecordHistory getHistory(String id) {
    return Objects.requireNonNull(histories.get(id));
  }

  private void searchAudit(AuditQuery query, Set<String> warnings, Consumer<AuditEntry> consumer)
      throws IOException {
    AuditRoutes.Summary summary = AuditSearch.searchLogs(client.getClient(), query, consumer);
    auditGaps.addAll(summary.errors());
    warnings.addAll(summary.warnings());
  }

  private static String describeOldEntry(AuditEntry write) {
    return write.gateway() + ": a release before 0.3.0 logged some of the writes, without ids";
  }

  /**
   * Executes {@code steps}, and returns those that were skipped because their record has changed. A
   * record that has become unrestorable has a new step with that action instead.
   */
  public List<RestoreStep> applySteps(List<RestoreStep> steps) throws IOException {
    try {
      Set<RestoreStep> skippedSteps = writeRecords(steps);
      repeatRecreations(skippedSteps);
      return List.copyOf(skippedSteps);
    } catch (IOException | RuntimeException e) {
      throw new IncompleteRunException(
          "a part of the plan may be applied; run the same command again", e);
    }
  }

  /**
   * A change of leader also invalidates the ETags of absent records. This plans the refused ones
   * again, and removes from {@code skippedSteps} those that it then restores.
   */
  private void repeatRecreations(Set<RestoreStep> skippedSteps) throws IOException {
    Set<String> acceptedGaps = Set.copyOf(auditGaps);
    Set<RestoreStep> refusedSteps = Set.copyOf(skippedSteps);
    for (int failedRoundCount = 0; failedRoundCount < MAX_FAILED_ROUNDS; ) {
      List<RestoreStep> newSteps =
          planRecords(
              refusedSteps.stream()
                  .filter(Restorer::isRecreation)
                  .map(RestoreStep::id)
                  .collect(Collectors.toSet()));
      if (!acceptedGaps.containsAll(auditGaps)) {
        throw new IOException("the audit log has new gaps: " + auditGaps);
      }
      replaceUnrestorableSteps(skippedSteps, newSteps);
      List<RestoreStep> recreations = newSteps.stream().filter(Restorer::isRecreation).toList();
      refusedSteps = writeRecords(recreations);
      recreations.forEach(skippedSteps::remove);
      skippedSteps.addAll(refusedSteps);
      if (refusedSteps.isEmpty()) {
        return;
      }
      failedRoundCount += refusedSteps.size() == recreations.size() ? 1 : 0;
    }
    throw new IOException(
        "the stores of " + refusedSteps.size() + " absent records keep failing their condition");
  }

  private static void replaceUnrestorableSteps(
      Set<RestoreStep> skippedSteps, List<RestoreStep> newSteps) {
    Map<String, RestoreStep> unrestorableSteps =
        newSteps.stream()
            .filter(step -> step.action() == RestoreStep.Action.UNRESTORABLE)
            .collect(Collectors.toMap(RestoreStep::id, step -> step));
    skippedSteps.removeIf(step -> unrestorableSteps.containsKey(step.id()));
    skippedSteps.addAll(unrestorableSteps.values());
  }

  /** Returns the steps whose condition failed. */
  private Set<RestoreStep> writeRecords(List<RestoreStep> steps) {
    Set<RestoreStep> skippedSteps = ConcurrentHashMap.newKeySet();
    var window = new OperationWindow();
    var restorations = new HashMap<String, RestoreStep>();
    for (RestoreStep step : steps) {
      if (step.action() == RestoreStep.Action.DELETE) {
        window.addOperation(
            collectConflict(
                client.deleteRecord(step.id(), createCondition(step)), step, skippedSteps),
            0);
      } else if (step.action() == RestoreStep.Action.RESTORE) {
        restorations.put(step.id(), step);
      }
    }
    if (!restorations.isEmpty()) {
      readParts(
          (_, record) -> {
            RestoreStep step = restorations.get(record.id());
            if (step != null) {
              CompletableFuture<?> write = client.writeRecord(record, createCondition(step));
              window.addOperation(collectConflict(write, step, skippedSteps), record.body().length);
            }
          });
    }
    window.awaitAll();
    return skippedSteps;
  }

  private WriteOptions createCondition(RestoreStep step) {
    return WriteOptions.ifMatch(
        Objects.requireNonNull(
            step.etag() == null ? getHistory(step.id()).absenceEtag : step.etag()));
  }

  private static CompletableFuture<?> collectConflict(
      CompletableFuture<?> write, RestoreStep step, Set<RestoreStep> skippedSteps) {
    return BulkClient.handleRefusal(write, 412, () -> skippedSteps.add(step));
  }

  /** Calls {@code consumer} from several threads. */
  private void readParts(BiConsumer<ImportInput, RecordLine> consumer) {
    parts.parallelStream().forEach(part -> readPart(part, record -> consumer.accept(part, record)));
  }

  private static void readPart(ImportInput part, Consumer<RecordLine> consumer) {
    try (InputStream input = part.openVerified()) {
      var reader = new LineReader(input);
      for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
        consumer.accept(RecordLine.parseLine(line));
      }
    } catch (IOException | BadLineException e) {
      throw new UncheckedIOException(new IOException(part + ": " + e.getMessage(), e));
    }
  }
}
