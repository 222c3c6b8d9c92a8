package com.vadelma.vault.client;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fetches any number of records: one batch at a time, and then those that fitted in no reply. */
final class MultiRecordFetch {
  /** Stays within a shard's memory for large fetches even if each record has 16 MiB. */
  private static final int MAX_CONCURRENT_GETS = 8;

  private final List<String> requestedIds;
  private final List<String> ids;
  private final Function<BatchFetch, CompletableFuture<?>> batchSender;
  private final Function<String, CompletableFuture<Optional<StoredRecord>>> recordFetcher;
  private final Map<String, Optional<StoredRecord>> results = new ConcurrentHashMap<>();

  MultiRecordFetch(
      Collection<String> ids,
      Function<BatchFetch, CompletableFuture<?>> batchSender,
      Function<String, CompletableFuture<Optional<StoredRecord>>> recordFetcher) {
    requestedIds = List.copyOf(ids);
    this.ids = List.copyOf(new LinkedHashSet<>(requestedIds));
    this.ids.forEach(RecordLimits::checkId);
    this.batchSender = batchSender;
    this.recordFetcher = recordFetcher;
  }

  CompletableFuture<Map<String, StoredRecord>> fetchRecords() {
    return runInGroups(ids, BatchFetch.MAX_ID_COUNT, this::fetchBatch)
        .thenCompose(
            unused -> runInGroups(listOmittedIds(), MAX_CONCURRENT_GETS, this::fetchSeparately))
        .thenApply(unused -> collectRecords());
  }

  private CompletableFuture<?> fetchBatch(List<String> group) {
    var batch = new BatchFetch(group, results);
    return batchSender
        .apply(batch)
        .exceptionallyCompose(
            failure -> CompletableFuture.failedFuture(addRecordId(failure, batch.getFailedId())));
  }

  private Throwable addRecordId(Throwable failure, @Nullable String id) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return id != null && cause instanceof RefusedException refusal
        ? new RefusedException(
            refusal.getStatus(),
            "ids[" + requestedIds.indexOf(id) + "]: " + refusal.getMessage(),
            id)
        : failure;
  }

  private List<String> listOmittedIds() {
    return ids.stream().filter(id -> !results.containsKey(id)).toList();
  }

  private CompletableFuture<?> fetchSeparately(List<String> group) {
    return CompletableFuture.allOf(
        group.stream().map(this::fetchRecord).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> fetchRecord(String id) {
    return recordFetcher
        .apply(id)
        .thenAccept(record -> results.put(id, record))
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(addRecordId(failure, id)));
  }

  private Map<String, StoredRecord> collectRecords() {
    var records = new LinkedHashMap<String, StoredRecord>();
    for (String id : ids) {
      Objects.requireNonNull(results.get(id)).ifPresent(record -> records.put(id, record));
    }
    return records;
  }

  /** Runs {@code task} for one group of {@code ids} after another, until one fails. */
  private static CompletableFuture<?> runInGroups(
      List<String> ids, int groupSize, Function<List<String>, CompletableFuture<?>> task) {
    CompletableFuture<?> completion = CompletableFuture.allOf();
    for (int start = 0; start < ids.size(); start += groupSize) {
      List<String> group = ids.subList(start, Math.min(start + groupSize, ids.size()));
      completion = completion.thenCompose(unused -> task.apply(group));
    }
    return completion;
  }
}
