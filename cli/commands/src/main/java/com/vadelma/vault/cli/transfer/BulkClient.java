package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.gateway.access.Caller;
import io.github.bucket4j.Bucket;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.apache.commons.lang3.ThreadUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sends many operations as bulk work, and slows them down to the credential's rate limit and to
 * what the shards serve. Thread-safe.
 */
public final class BulkClient implements AutoCloseable {
  /** Each one follows a whole retry timeout in which others used up the credential's rate. */
  private static final int MAX_RESUBMISSIONS = 20;

  /** Covers the differences between the gateways' readings of their shared clock. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(2);

  private final UnresolvedWrites unresolvedWrites = new UnresolvedWrites();
  private final CongestionWindow window = new CongestionWindow(System::nanoTime);
  private final ClientConfig config;
  private final VaultClient client;
  private final @Nullable Bucket bucket;

  public BulkClient(ClientConfig config) throws IOException {
    this.config =
        config.setHttp2(true).setRouteCacheSize(0).setExpiresWritesEarly(true).setBulk(true);
    client = new VaultClient(config);
    try {
      int rate =
          client
              .call(ApiRequest.of("GET", "/v1/routing"))
              .parseJson()
              .path("requests_per_second")
              .asInt();
      bucket = rate == 0 ? null : Caller.createBucket(rate);
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  /** Returns the client for calls that need no pacing. */
  public VaultClient getClient() {
    return client;
  }

  /** Starts {@code operation} once the rate limit and the window allow it. Does not block. */
  public <T> CompletableFuture<T> submitOperation(
      Function<VaultClient, CompletableFuture<T>> operation) {
    return submitOperation(
        vault -> window.submitOperation(() -> operation.apply(vault)), MAX_RESUBMISSIONS);
  }

  private <T> CompletableFuture<T> submitOperation(
      Function<VaultClient, CompletableFuture<T>> operation, int remainingCount) {
    CompletableFuture<T> attempt =
        bucket == null
            ? operation.apply(client)
            : bucket
                .asScheduler()
                .consume(1, client.getIoExecutors().getFirst())
                .thenCompose(_ -> operation.apply(client));
    return attempt.exceptionallyCompose(
        failure ->
            remainingCount > 0 && isRefusal(failure, 429)
                ? submitOperation(operation, remainingCount - 1)
                : CompletableFuture.failedFuture(failure));
  }

  /** Stores {@code record}, or deletes it if it is a deletion. */
  public CompletableFuture<?> writeRecord(RecordLine record, WriteOptions options) {
    return record.isDeletion()
        ? deleteRecord(record.id(), options)
        : submitWrite(
            record.body().length,
            vault ->
                vault.putAsync(
                    record.id(),
                    record.body(),
                    options.withMediaType(record.mediaType()).withIndexKeys(record.indexKeys())));
  }

  public CompletableFuture<?> deleteRecord(String id, WriteOptions options) {
    return submitWrite(0, vault -> vault.deleteAsync(id, options).thenApply(_ -> true));
  }

  private <T> CompletableFuture<T> submitWrite(
      int bodyBytes, Function<VaultClient, CompletableFuture<T>> write) {
    Duration lifetime = getWriteLifetime(bodyBytes);
    return submitOperation(
        vault -> unresolvedWrites.trackWrite(lifetime, () -> write.apply(vault)));
  }

  /** Returns the time after an attempt from which no gateway applies its write. */
  public Duration getWriteLifetime(int bodyBytes) {
    return config.getWriteLifetime(bodyBytes).plus(CLOCK_TOLERANCE);
  }

  /** Waits until the writes of a killed run have expired, except those of 2 MiB or more. */
  public void awaitEarlierRun() {
    awaitExpiry(getWriteLifetime(0), "the previous run's unanswered writes");
  }

  private static void awaitExpiry(Duration delay, String description) {
    System.err.println(
        "waiting " + delay.toSeconds() + " s until " + description + " can no longer take effect");
    ThreadUtils.sleepQuietly(delay);
  }

  /**
   * Returns a future that runs {@code handler} and succeeds after a refusal with {@code status}.
   */
  static CompletableFuture<?> handleRefusal(
      CompletableFuture<?> operation, int status, Runnable handler) {
    return operation
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure -> {
              if (!isRefusal(failure, status)) {
                return CompletableFuture.failedFuture(failure);
              }
              handler.run();
              return CompletableFuture.completedFuture(false);
            });
  }

  /** Returns whether the {@code failure} of a future is a refusal with {@code status}. */
  static boolean isRefusal(Throwable failure, int status) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RefusedException refusal && refusal.getStatus() == status;
  }

  /** Returns only when no write of this client can take effect any more. */
  @Override
  public void close() {
    client.close();
    Duration lifetime = unresolvedWrites.getMaxLifetime();
    if (lifetime.isPositive()) {
      awaitExpiry(lifetime, "the unanswered writes");
    }
  }
}
