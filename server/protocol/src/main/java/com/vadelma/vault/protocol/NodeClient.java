package com.vadelma.vault.protocol;

import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.NodeTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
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
  private @Nullable SslContext context;
  private @Nullable NodeConnection connection;
  private boolean isClosed;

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

  /**
   * Thread-safe.
   *
   * @param items the bytes of a put whose own array is empty; this method releases them
   */
  void send(
      Request request, @Nullable ByteBuf items, long timeoutNanos, Consumer<Response> callback) {
    try {
      if (!eventLoop.inEventLoop()) {
        eventLoop.execute(() -> send(request, items, timeoutNanos, callback));
        return;
      }
      Response.Unreachable failure =
          isClosed
              ? new Response.Unreachable(CLOSED_REASON)
              : getConnection().trySend(request, items, timeoutNanos, callback);
      if (failure != null) {
        eventLoop.execute(() -> callback.accept(failure));
        ReferenceCountUtil.release(items);
      }
    } catch (RejectedExecutionException e) {
      ReferenceCountUtil.release(items);
      callback.accept(new Response.Unreachable(CLOSED_REASON));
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
