package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.client.RefusedException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The writes that are in flight or have an unknown outcome. A socket, a proxy or a paused gateway
 * can hold one after this process has ended, and it would then undo a later run's write of its
 * record. Thread-safe.
 */
final class UnresolvedWrites {
  private final Map<Object, Duration> lifetimes = new ConcurrentHashMap<>();

  /** Starts {@code write}, which can take effect for {@code lifetime} after an attempt. */
  <T> CompletableFuture<T> trackWrite(Duration lifetime, Supplier<CompletableFuture<T>> write) {
    var key = new Object();
    lifetimes.put(key, lifetime);
    return write
        .get()
        .whenComplete(
            (_, failure) -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (failure == null || cause instanceof RefusedException) {
                lifetimes.remove(key);
              }
            });
  }

  /** Returns the time after which none can take effect, if no further attempt is sent. */
  Duration getMaxLifetime() {
    return lifetimes.values().stream().max(Comparator.naturalOrder()).orElse(Duration.ZERO);
  }
}
