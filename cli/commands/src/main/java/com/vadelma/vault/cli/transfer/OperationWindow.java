package com.vadelma.vault.cli.transfer;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Bounds the operations in flight, and throws the first failure. Thread-safe. */
final class OperationWindow {
  private static final int MAX_OPERATIONS = 256;
  private static final int MAX_BYTES = 48 << 20;

  private record Pending(CompletableFuture<?> result, int byteCount) {}

  private final Queue<Pending> operations = new ArrayDeque<>();
  private int byteCount;

  /** Adds a started operation, and waits until there is room for another. */
  synchronized void addOperation(CompletableFuture<?> result, int bodyBytes) {
    operations.add(new Pending(result, bodyBytes));
    byteCount += bodyBytes;
    while (operations.size() >= MAX_OPERATIONS || byteCount > MAX_BYTES) {
      awaitOldest();
    }
  }

  synchronized void awaitAll() {
    while (!operations.isEmpty()) {
      awaitOldest();
    }
  }

  private void awaitOldest() {
    Pending oldest = operations.remove();
    byteCount -= oldest.byteCount();
    oldest.result().join();
  }
}
