package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.network.PeriodicTasks;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ApplicationProtocolNegotiationHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the HTTP API on accepted connections: TLS, then HTTP/2 or HTTP/1.1. Thread-safe. */
public final class HttpServer implements AutoCloseable {
  static final int MAX_HEADER_BYTES = 16 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);

  private static final int HANDSHAKE_THREAD_COUNT = 2;
  private static final int PARSER_THREAD_COUNT = 2;

  /** Small, because a connection buffers its input while its handshake waits for a thread. */
  private static final int MAX_QUEUED_HANDSHAKES = 32;

  /** Runs the public-key operations of handshakes. When its queue is full, the event loop does. */
  private final ExecutorService handshakeExecutor =
      new ThreadPoolExecutor(
          HANDSHAKE_THREAD_COUNT,
          HANDSHAKE_THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_HANDSHAKES),
          Thread.ofPlatform().name("handshake-", 0).daemon().factory(),
          (task, _) -> task.run());

  /** Discards tasks only after {@link #close}, which has answered their requests. */
  private final ExecutorService parserExecutor =
      new ThreadPoolExecutor(
          PARSER_THREAD_COUNT,
          PARSER_THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("parser-", 0).daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private final ApiTls apiTls;
  private final Map<EventLoop, LoopContext> contexts = new HashMap<>();
  private final ConnectionLimiter limiter = ConnectionLimiter.forClients();
  private final AnonymousAudit anonymousAudit;
  private final LongAdder activeCount = new LongAdder();
  private volatile boolean draining;

  public HttpServer(
      NodeTls tls,
      Path tlsDirectory,
      Map<EventLoop, Router> routers,
      ApiEnvironment environment,
      List<Route> routes)
      throws IOException {
    apiTls = new ApiTls(tls, tlsDirectory, handshakeExecutor);
    anonymousAudit = new AnonymousAudit(environment.auditLog()::appendEvent);
    PeriodicTasks.scheduleRepeating(
        routers.keySet().iterator().next(),
        AnonymousAudit.INTERVAL_MILLIS,
        anonymousAudit::finishInterval,
        EventLoopScheduler::haltProcess);
    routers.forEach(
        (loop, router) ->
            contexts.put(
                loop,
                new LoopContext(
                    environment, routes, router, activeCount, anonymousAudit, parserExecutor)));
  }

  /** Returns the handler that the listening socket must have. */
  public ConnectionLimiter getLimiter() {
    return limiter;
  }

  /** Must be called on the event loop of {@code channel}. */
  public void acceptClient(Channel channel) {
    channel.pipeline().addLast(apiTls.createHandler(channel.alloc()), new ProtocolSelector());
  }

  /** Asks every client to reconnect elsewhere. Requests are still served. */
  public void startDraining() {
    draining = true;
    contexts.values().forEach(LoopContext::startDraining);
  }

  /** Refuses every request that has not started to run. */
  public void stopAdmitting() {
    contexts.values().forEach(LoopContext::stopAdmitting);
  }

  /** Runs {@code task} on each event loop in turn, and waits for it. */
  void runOnEachLoop(Consumer<LoopContext> task) {
    contexts.forEach(
        (loop, context) -> loop.submit(() -> task.accept(context)).syncUninterruptibly());
  }

  public int getConnectionCount() {
    return limiter.getConnectionCount();
  }

  public long getActiveRequestCount() {
    return activeCount.sum();
  }

  /** Audits the requests that are unanswered, or were only counted so far. */
  @Override
  public void close() {
    stopAdmitting();
    runOnEachLoop(LoopContext::abortRequests);
    parserExecutor.shutdownNow();
    handshakeExecutor.shutdown();
    anonymousAudit.finishInterval();
  }

  /** Logs bugs. A client's own failure is not logged, since its message may quote a record id. */
  static void logConnectionFailure(Throwable cause) {
    if (!(cause instanceof IOException
        || cause instanceof DecoderException
        || cause instanceof Http2Exception)) {
      LOG.warn("Closing a client connection after an unexpected failure", cause);
    }
  }

  private final class ProtocolSelector extends ApplicationProtocolNegotiationHandler {
    ProtocolSelector() {
      super(ApplicationProtocolNames.HTTP_1_1);
    }

    @Override
    protected void configurePipeline(ChannelHandlerContext handlerContext, String protocol)
        throws Http2Exception {
      Channel channel = handlerContext.channel();
      LoopContext context = Objects.requireNonNull(contexts.get(channel.eventLoop()));
      LoopContext.Connection connection =
          protocol.equals(ApplicationProtocolNames.HTTP_2)
              ? new Http2Session(channel, context)
              : Http1Connection.installOn(channel, context);
      context.getConnections().add(connection);
      channel.closeFuture().addListener(_ -> context.getConnections().remove(connection));
      if (draining) {
        connection.startDraining();
      }
    }

    /**
     * Closes without logging. Netty logs each failure by default, which lets anyone fill the disk.
     */
    @Override
    protected void handshakeFailure(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      logConnectionFailure(cause);
      context.close();
    }
  }
}
