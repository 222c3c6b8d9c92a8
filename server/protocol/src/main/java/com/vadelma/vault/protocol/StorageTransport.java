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

  /** Like {@link #send}, with the response as a future, which never completes exceptionally. */
  default CompletableFuture<Response> sendAsync(
      StorageMember node, Request request, long timeoutNanos) {
    var response = new CompletableFuture<Response>();
    send(node, request, timeoutNanos, response::complete);
    return response;
  }
}
