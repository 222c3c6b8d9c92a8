package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.MemoryProviders;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * A gateway's link to {@link MemoryProviders}, with one queue in each direction. Every share counts
 * as a page of {@code pageBytes}, so a run may store smaller ones.
 */
final class LimitedLink implements StorageTransport {
  long oneWayNanos = 2_000_000;
  UnaryOperator<Response> responseFilter = UnaryOperator.identity();
  int pageBytes = ShardSettings.DEFAULT.pageBytes();

  final Direction outbound = new Direction();
  final Direction inbound = new Direction();
  private final EventQueue events;
  private final MemoryProviders providers;

  final class Direction {
    double bytesPerSecond = Double.POSITIVE_INFINITY;
    long totalBytes;
    private long idleNanos;

    private void transmitShares(int shareCount, Runnable onArrival) {
      long byteCount = (long) shareCount * pageBytes;
      long now = events.getNowNanos();
      totalBytes += byteCount;
      idleNanos = Math.max(idleNanos, now) + (long) (1e9 * byteCount / bytesPerSecond);
      events.schedule(oneWayNanos + idleNanos - now, onArrival);
    }
  }

  LimitedLink(EventQueue events) {
    this.events = events;
    providers = new MemoryProviders(new SimulatedProcess(events, 0));
  }

  @Override
  public void send(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    int sentCount = request instanceof Request.Put put ? put.labels().size() : 0;
    int receivedCount = request instanceof Request.Get get ? get.labels().size() : 0;
    Consumer<Response> reply =
        response ->
            inbound.transmitShares(
                receivedCount, () -> callback.accept(responseFilter.apply(response)));
    outbound.transmitShares(sentCount, () -> providers.send(node, request, timeoutNanos, reply));
  }
}
