package com.vadelma.vault.provider;

import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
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
 * probes an unreachable node every 100 ms, and each follower every 10 s.
 *
 * <p>The timeout does not apply to deletes, which gateways repeat. It lets a tool with one
 * gateway's certificate read, and a leader write before its followers have reconnected.
 */
final class StartupGate {
  /** Shorter than a gateway's request timeout. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int REQUIRED_GATEWAY_COUNT = 2;

  private final Set<String> gatewayNames = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> opening = new CompletableFuture<>();

  private volatile boolean allowsDeletes;

  /** A node that starts empty gets its first share from a gateway that has sent the list. */
  StartupGate(boolean wasEmpty) {
    allowsDeletes = wasEmpty;
  }

  void startTimeout(Scheduler scheduler) {
    scheduler.schedule(TIMEOUT_NANOS, () -> opening.complete(null));
  }

  void recordRequest(NodeIdentity sender) {
    if (!(isOpen() && allowsDeletes)) {
      gatewayNames.add(sender.name());
      if (gatewayNames.size() >= REQUIRED_GATEWAY_COUNT) {
        allowsDeletes = true;
        opening.complete(null);
      }
    }
  }

  /** Write probes hold no data, and nobody repeats their deletion. */
  boolean allowsDelete(Request.Delete delete) {
    return allowsDeletes || delete.extents().stream().allMatch(Label::namesWriteProbeExtent);
  }

  boolean isOpen() {
    return opening.isDone();
  }

  void executeWhenOpen(Executor executor, Runnable task) {
    var _ = opening.thenRun(() -> executor.execute(task));
  }
}
