package com.vadelma.vault.provider;

import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.Scheduler;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Delays a starting node's requests until two different gateways have sent one, or for at most 1 s.
 * Thread-safe.
 *
 * <p>The node may have missed a revocation while it was down. A gateway sends its revocation list
 * before its first request, and one stolen key cannot act as two gateways. Each shard's leader
 * probes an unreachable node every 100 ms.
 */
final class StartupGate {
  /** Shorter than a gateway's request timeout. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int REQUIRED_GATEWAY_COUNT = 2;

  private final Set<String> gatewayNames = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> opening = new CompletableFuture<>();

  void startTimeout(Scheduler scheduler) {
    scheduler.schedule(TIMEOUT_NANOS, () -> opening.complete(null));
  }

  void recordRequest(NodeIdentity sender) {
    if (!isOpen() && sender.isGateway()) {
      gatewayNames.add(sender.name());
      if (gatewayNames.size() >= REQUIRED_GATEWAY_COUNT) {
        opening.complete(null);
      }
    }
  }

  boolean isOpen() {
    return opening.isDone();
  }

  void executeWhenOpen(Executor executor, Runnable task) {
    var _ = opening.thenRun(() -> executor.execute(task));
  }
}
