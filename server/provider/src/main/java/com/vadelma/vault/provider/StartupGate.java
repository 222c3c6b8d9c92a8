package com.vadelma.vault.provider;

import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.Scheduler;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Delays a starting node's requests until two different gateways have sent one, or for at most 1 s.
 * Confined to the network thread.
 *
 * <p>The node may have missed a revocation while it was down. A gateway sends its revocation list
 * before its first request, and one stolen key cannot act as two gateways. Each shard's leader
 * probes an unreachable node every 100 ms.
 */
final class StartupGate {
  /** Shorter than a gateway's request timeout. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int REQUIRED_GATEWAY_COUNT = 2;

  private final Set<String> gatewayNames = new HashSet<>();
  private final Queue<Runnable> delayedRequests = new ArrayDeque<>();
  private boolean isOpen;

  /** Any thread may call this. {@code network} runs on the network thread. */
  void startTimeout(Scheduler network) {
    network.schedule(TIMEOUT_NANOS, this::openGate);
  }

  void recordRequest(NodeIdentity sender) {
    if (!isOpen && sender.isGateway()) {
      gatewayNames.add(sender.name());
      if (gatewayNames.size() == REQUIRED_GATEWAY_COUNT) {
        openGate();
      }
    }
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Queues {@code request}. The caller stops reading from its connection, to bound the queue. */
  void runWhenOpen(Runnable request) {
    delayedRequests.add(request);
  }

  private void openGate() {
    isOpen = true;
    while (!delayedRequests.isEmpty()) {
      delayedRequests.remove().run();
    }
  }
}
