package com.vadelma.vault.bench;

import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.WriteOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/** A store whose records a test can corrupt. Each failure, of If-Match too, is a timeout. */
final class InMemoryRecords implements RecordClient {
  final Map<String, byte[]> bodies = new HashMap<>();
  Predicate<String> isStoreFailing = _ -> false;
  boolean delayingFetches;
  int batchCount;
  int storeCount;
  int failedStoreCount;
  int conditionalStoreCount;

  private final List<DelayedFetch> delayedFetches = new ArrayList<>();

  private record DelayedFetch(int length, Runnable completion) {}

  @Override
  public CompletableFuture<Optional<StoredRecord>> fetchRecord(String id) {
    byte[] body = bodies.get(id);
    var record =
        Optional.ofNullable(body).map(bytes -> new StoredRecord(bytes, computeEtag(bytes)));
    if (!delayingFetches || body == null) {
      return CompletableFuture.completedFuture(record);
    }
    var result = new CompletableFuture<Optional<StoredRecord>>();
    delayedFetches.add(new DelayedFetch(body.length, () -> result.complete(record)));
    return result;
  }

  @Override
  public CompletableFuture<Map<String, StoredRecord>> fetchRecords(List<String> ids) {
    batchCount++;
    var records = new HashMap<String, StoredRecord>();
    return CompletableFuture.allOf(
            ids.stream()
                .map(
                    id ->
                        fetchRecord(id)
                            .thenAccept(
                                found -> found.ifPresent(record -> records.put(id, record))))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> records);
  }

  private static String computeEtag(byte[] body) {
    return Integer.toString(Arrays.hashCode(body));
  }

  void completeFetchesByAscendingLength() {
    delayedFetches.sort(Comparator.comparingInt(DelayedFetch::length));
    delayedFetches.forEach(fetch -> fetch.completion().run());
    delayedFetches.clear();
  }

  @Override
  public CompletableFuture<?> storeRecord(String id, byte[] body, WriteOptions options) {
    storeCount++;
    conditionalStoreCount += options.equals(WriteOptions.UNCONDITIONAL) ? 0 : 1;
    if (isStoreFailing.test(id)
        || (options.ifMatch() != null && !options.ifMatch().equals(computeEtag(bodies.get(id))))) {
      failedStoreCount++;
      return CompletableFuture.failedFuture(new TimeoutException());
    }
    bodies.put(id, body);
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CompletableFuture<?> deleteRecord(String id) {
    bodies.remove(id);
    return CompletableFuture.completedFuture(true);
  }
}
