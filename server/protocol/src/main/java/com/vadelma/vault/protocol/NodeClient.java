package com.vadelma.vault.protocol;

import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.NodeTls;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a connection to one node and reopens it on demand. State belongs to the event loop. */
final class NodeClient {
  /** Requests fail at once for this long after a connection fails. */
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final String CLOSED_REASON = "the transport is closed";

  private final EventLoop eventLoop;
  private final TrafficClass trafficClass;
  private final NodeTls tls;
  private final NodeIdentity identity;
  private final String host;
  private final int port;
  private final Queue<QueuedRequest> queue = new ArrayDeque<>();
  private @Nullable SslContext context;
  private @Nullable NodeConnection connection;
  private boolean isClosed;

  private record QueuedRequest(
      Request request, long dueNanos, long timeoutNanos, Consumer<Response> callback) {}

  NodeClient(
      EventLoop eventLoop,
      TrafficClass trafficClass,
      NodeTls tls,
      NodeIdentity identity,
      String host,
      int port) {
    this.eventLoop = eventLoop;
    this.trafficClass = trafficClass;
    this.tls = tls;
    this.identity = identity;
    this.host = host;
    this.port = port;
  }

  /** Sends {@code request} after {@code delayNanos} and after all earlier ones. Thread-safe. */
  void send(Request request, long delayNanos, long timeoutNanos, Consumer<Response> callback) {
    var queued = new QueuedRequest(request, System.nanoTime() + delayNanos, timeoutNanos, callback);
    try {
      eventLoop.execute(
          () -> {
            queue.add(queued);
            if (queue.size() == 1) {
              sendDueRequests();
            }
          });
    } catch (RejectedExecutionException e) {
      callback.accept(new Response.Unreachable(CLOSED_REASON));
    }
  }

  private void sendDueRequests() {
    while (!queue.isEmpty()) {
      long remainingNanos = queue.element().dueNanos() - System.nanoTime();
      if (remainingNanos > 0 && !isClosed) {
        eventLoop.schedule(this::sendDueRequests, remainingNanos, TimeUnit.NANOSECONDS);
        return;
      }
      QueuedRequest queued = queue.remove();
      if (isClosed) {
        queued.callback().accept(new Response.Unreachable(CLOSED_REASON));
      } else {
        getConnection().send(queued.request(), queued.timeoutNanos(), queued.callback());
      }
    }
  }

  /** Thread-safe. */
  void close() {
    eventLoop.execute(
        () -> {
          isClosed = true;
          if (connection != null) {
            connection.failConnection(CLOSED_REASON);
          }
          sendDueRequests();
        });
  }

  private NodeConnection getConnection() {
    if (context == null) {
      context = tls.createClientContext(identity);
    }
    if (connection == null || connection.hasFailedBefore(RECONNECT_DELAY_NANOS)) {
      connection = new NodeConnection(eventLoop, trafficClass, tls, context, host, port);
    }
    return connection;
  }
}
