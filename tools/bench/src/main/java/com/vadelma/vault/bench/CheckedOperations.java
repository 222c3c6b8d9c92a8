package com.vadelma.vault.bench;

import com.vadelma.vault.bench.FreshnessChecker.Write;
import com.vadelma.vault.bench.FreshnessChecker.WriteState;
import com.vadelma.vault.client.PreconditionFailedException;
import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.WriteOptions;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations on this generator's records, checks their answers and records their latencies.
 * The returned futures never fail. Thread-safe.
 */
final class CheckedOperations {
  private static final int CHART_RECORD_COUNT = 250;
  private static final int MAX_EXAMPLES = 10;

  private final RecordClient client;
  private final BenchOptions options;
  private final String idPrefix;
  private final Bodies bodies;
  private final FreshnessChecker checker;
  private final AtomicLong wrongAnswerCount = new AtomicLong();
  private final List<String> wrongAnswerExamples = new CopyOnWriteArrayList<>();

  /** When an operation was due, and the measurement that it belongs to. */
  record Arrival(Measurement measurement, long intendedNanos, RandomGenerator random) {}

  /** A version that a fetch returned, on which a store can be made conditional. */
  record Observation(int recordIndex, int startMinVersion, int version, String etag) {}

  /** A fetch's result. {@code observation} is null if the record was absent or the fetch failed. */
  record FetchResult(boolean answered, @Nullable Observation observation) {}

  CheckedOperations(RecordClient client, BenchOptions options, Partition partition) {
    this.client = client;
    this.options = options;
    idPrefix = partition.idPrefix();
    bodies = new Bodies(partition.bodySeed(), options.recordBytes);
    checker = partition.checker();
  }

  CompletableFuture<FetchResult> fetchRecord(Arrival arrival, int recordIndex) {
    int minVersion = checker.getMinVersion(recordIndex);
    return finishFetch(arrival, recordIndex, minVersion, client.fetchRecord(formatId(recordIndex)));
  }

  /** Fetches distinct records at once, and also records the latency of the burst as a whole. */
  CompletableFuture<List<FetchResult>> fetchBurst(Arrival arrival, int[] recordIndexes) {
    List<CompletableFuture<FetchResult>> fetches =
        options.batch
            ? fetchBatch(arrival, recordIndexes)
            : Arrays.stream(recordIndexes).mapToObj(index -> fetchRecord(arrival, index)).toList();
    return CompletableFuture.allOf(fetches.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              List<FetchResult> results = fetches.stream().map(CompletableFuture::join).toList();
              arrival
                  .measurement()
                  .recordBurst(
                      arrival.intendedNanos(), results.stream().allMatch(FetchResult::answered));
              return results;
            });
  }

  private List<CompletableFuture<FetchResult>> fetchBatch(Arrival arrival, int[] recordIndexes) {
    int[] minVersions = Arrays.stream(recordIndexes).map(checker::getMinVersion).toArray();
    List<String> ids = Arrays.stream(recordIndexes).mapToObj(this::formatId).toList();
    var batch = client.fetchRecords(ids);
    return IntStream.range(0, ids.size())
        .mapToObj(
            index ->
                finishFetch(
                    arrival,
                    recordIndexes[index],
                    minVersions[index],
                    batch.thenApply(records -> Optional.ofNullable(records.get(ids.get(index))))))
        .toList();
  }

  private CompletableFuture<FetchResult> finishFetch(
      Arrival arrival,
      int recordIndex,
      int minVersion,
      CompletableFuture<Optional<StoredRecord>> response) {
    return response.handle(
        (record, failure) -> {
          recordResult(arrival, OperationType.FETCH, failure);
          return failure == null
              ? new FetchResult(true, checkFetch(arrival, recordIndex, minVersion, record))
              : new FetchResult(false, null);
        });
  }

  private @Nullable Observation checkFetch(
      Arrival arrival, int recordIndex, int minVersion, Optional<StoredRecord> record) {
    if (record.isEmpty()) {
      arrival.measurement().notFoundCount.increment();
      if (!checker.isAbsencePossible(recordIndex, minVersion)) {
        reportWrongAnswer(recordIndex, "is absent after version " + minVersion + " was stored");
      }
      return null;
    }
    int version = bodies.verifyBody(toRecordNumber(recordIndex), record.get().body());
    if (version == Bodies.CORRUPT) {
      reportWrongAnswer(recordIndex, "has bytes that were never stored under this id");
    } else if (version != Bodies.UNVERSIONED
        && !checker.isVersionPossible(recordIndex, minVersion, version)) {
      reportWrongAnswer(
          recordIndex,
          "has version " + version + ", which is refused or older than version " + minVersion);
    }
    return new Observation(recordIndex, minVersion, version, record.get().etag());
  }

  CompletableFuture<WriteState> storeRecord(Arrival arrival, int recordIndex) {
    Write write = checker.beginWrite(recordIndex, false);
    return sendStore(arrival, write, WriteOptions.UNCONDITIONAL)
        .handle((_, failure) -> endWrite(arrival, OperationType.STORE, write, failure));
  }

  /**
   * Stores with {@code If-Match}. A 412 is a correct answer if another write may have come first.
   */
  CompletableFuture<WriteState> replaceRecord(Arrival arrival, Observation seen) {
    Write write = checker.beginWrite(seen.recordIndex(), false);
    boolean versioned = seen.version() >= 0;
    arrival.measurement().conditionalCount.increment();
    return sendStore(arrival, write, WriteOptions.ifMatch(seen.etag()))
        .handle(
            (_, failure) -> {
              if (failure != null && failure.getCause() instanceof PreconditionFailedException) {
                if (versioned
                    && !checker.isConflictPossible(write, seen.startMinVersion(), seen.version())) {
                  reportWrongAnswer(write.recordIndex, "failed If-Match on its current version");
                }
                arrival.measurement().conflictCount.increment();
                recordResult(arrival, OperationType.STORE, null);
                checker.endWrite(write, WriteState.REFUSED);
                return WriteState.REFUSED;
              }
              if (failure == null
                  && versioned
                  && !checker.isVersionPossible(
                      write.recordIndex, write.startMinVersion, seen.version())) {
                reportWrongAnswer(write.recordIndex, "passed If-Match on a superseded version");
              }
              return endWrite(arrival, OperationType.STORE, write, failure);
            });
  }

  CompletableFuture<WriteState> deleteRecord(Arrival arrival, int recordIndex) {
    Write write = checker.beginWrite(recordIndex, true);
    return client
        .deleteRecord(formatId(recordIndex))
        .handle((_, failure) -> endWrite(arrival, OperationType.DELETE, write, failure));
  }

  long getWrongAnswerCount() {
    return wrongAnswerCount.get();
  }

  List<String> getWrongAnswerExamples() {
    return wrongAnswerExamples;
  }

  private CompletableFuture<?> sendStore(Arrival arrival, Write write, WriteOptions condition) {
    byte[] body =
        bodies.generateBody(
            toRecordNumber(write.recordIndex), write.version, bodies.drawLength(arrival.random()));
    String id = formatId(write.recordIndex);
    return client.storeRecord(
        id,
        body,
        options.hasIndexKeys
            ? condition.withIndexKeys(
                List.of("chart=" + write.recordIndex / CHART_RECORD_COUNT, "id=" + id))
            : condition);
  }

  private WriteState endWrite(
      Arrival arrival, OperationType type, Write write, @Nullable Throwable failure) {
    WriteState outcome = WriteState.APPLIED;
    if (failure != null) {
      outcome =
          unwrapFailure(failure) instanceof RefusedException
              ? WriteState.REFUSED
              : WriteState.UNKNOWN;
    }
    checker.endWrite(write, outcome);
    recordResult(arrival, type, failure);
    return outcome;
  }

  private static void recordResult(
      Arrival arrival, OperationType type, @Nullable Throwable failure) {
    if (failure == null) {
      arrival.measurement().recordSuccess(type, arrival.intendedNanos());
    } else {
      arrival.measurement().recordError(type, unwrapFailure(failure));
    }
  }

  private static Throwable unwrapFailure(Throwable failure) {
    return Objects.requireNonNullElse(failure.getCause(), failure);
  }

  private void reportWrongAnswer(int recordIndex, String description) {
    if (wrongAnswerCount.incrementAndGet() <= MAX_EXAMPLES) {
      wrongAnswerExamples.add(formatId(recordIndex) + " " + description);
    }
  }

  private long toRecordNumber(int recordIndex) {
    return (long) recordIndex * options.partitionCount + options.partitionIndex;
  }

  String formatId(int recordIndex) {
    return idPrefix + toRecordNumber(recordIndex);
  }
}
