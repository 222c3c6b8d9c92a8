package com.vadelma.vault.shard.store.nodes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.core.LeaderContext;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends writes to a node that rejects a put or loses puts for seconds, until it has stored a
 * <em>write probe</em>: one share of random bytes, which is deleted again. A retry with real
 * batches would leave useless shares at the other three providers each time.
 */
final class WriteMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(WriteMonitor.class);

  private static final long PROBE_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final long HUNG_WRITES_NANOS = MILLISECONDS.toNanos(3000);
  private static final Pattern UNPRINTABLE_CHARACTER = Pattern.compile("\\P{Print}");

  private final LeaderContext context;
  private final StorageNodes nodes;

  WriteMonitor(LeaderContext context, StorageNodes nodes) {
    this.context = context;
    this.nodes = nodes;
  }

  /** Each stream has its own queue at the node, so a reply says nothing about the others. */
  void recordPutOutcome(
      StorageNode node, Request.Put.Stream stream, Response response, long sentNanos) {
    if (node.areWritesSuspended) {
      return;
    }
    switch (response) {
      case Response.Done _ -> node.putsLostSinceNanos.remove(stream);
      case Response.Rejected rejected -> suspendWrites(node, stream, rejected.reason());
      case Response.Reply _ -> suspendWrites(node, stream, "its reply has the wrong type");
      case Response.Unreachable _ -> {
        long lostSinceNanos = node.putsLostSinceNanos.computeIfAbsent(stream, _ -> sentNanos);
        if (context.nanoTime() - lostSinceNanos > HUNG_WRITES_NANOS) {
          suspendWrites(node, stream, "its puts get no reply");
        }
      }
    }
  }

  private void suspendWrites(StorageNode node, Request.Put.Stream stream, String untrustedReason) {
    node.areWritesSuspended = true;
    node.suspensionNanos = context.nanoTime();
    nodes.summarizeHealth();
    scheduleProbe(
        node,
        stream,
        () ->
            LOG.warn(
                "Shard {}: node {} cannot take writes ({}); check its disk and its release.",
                context.shard,
                node.member.name(),
                UNPRINTABLE_CHARACTER
                    .matcher("%.200s".formatted(untrustedReason))
                    .replaceAll("?")));
  }

  private void scheduleProbe(StorageNode node, Request.Put.Stream stream, Runnable onFailure) {
    context.schedule(
        PROBE_DELAY_NANOS,
        () -> {
          if (nodes.findNode(node.getId()) != null) {
            sendProbe(node, stream, onFailure);
          }
        });
  }

  private void sendProbe(StorageNode node, Request.Put.Stream stream, Runnable onFailure) {
    var put =
        Request.Put.createWriteProbe(
            node.getId(), 1, context.settings.pageBytes(), stream, context.random);
    nodes.sendRequest(
        node,
        put,
        response -> {
          if (response instanceof Response.Done) {
            nodes.sendRequest(node, new Request.Delete(List.of(put.extent())), _ -> {});
            node.areWritesSuspended = false;
            node.putsLostSinceNanos.clear();
            nodes.summarizeHealth();
          } else {
            onFailure.run();
            scheduleProbe(node, stream, () -> {});
          }
        });
  }
}
