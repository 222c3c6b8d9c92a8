package com.vadelma.vault.verification.instrumentation;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Sends a random {@code fraction} of the requests 200 ms late, within their original timeout. */
record DelayingTransport(StorageTransport delegate, double fraction) implements StorageTransport {
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  @Override
  public void send(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    if (ThreadLocalRandom.current().nextDouble() >= fraction) {
      delegate.send(node, request, timeoutNanos, callback);
    } else if (timeoutNanos <= DELAY_NANOS) {
      runAfter(timeoutNanos, () -> callback.accept(new Response.Unreachable("injected delay")));
    } else {
      runAfter(
          DELAY_NANOS, () -> delegate.send(node, request, timeoutNanos - DELAY_NANOS, callback));
    }
  }

  private static void runAfter(long nanos, Runnable task) {
    CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS).execute(task);
  }
}
