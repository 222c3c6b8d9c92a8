package com.vadelma.vault.protocol;

import com.vadelma.vault.common.Membership.StorageMember;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Sends requests to storage nodes. Thread-safe. */
public interface StorageTransport {
  /**
   * Sends {@code request} without blocking. Calls {@code callback} exactly once, on any thread, at
   * most {@code timeoutNanos} later. Connections are opened and reopened as needed.
   */
  void send(StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback);

  /**
   * Like {@link #send} for a put, with the ownership rules of {@link BufferPut}. The default copies
   * the bytes, so a production transport that wraps another one must override it.
   */
  default void sendPut(
      StorageMember node, BufferPut put, long timeoutNanos, Consumer<Response> callback) {
    send(node, put.copyToHeap(), timeoutNanos, callback);
  }

  /** Like {@link #send}, with the response as a future, which never completes exceptionally. */
  default CompletableFuture<Response> sendAsync(
      StorageMember node, Request request, long timeoutNanos) {
    var response = new CompletableFuture<Response>();
    send(node, request, timeoutNanos, result -> response.complete(result.detachFromBuffer()));
    return response;
  }
}
