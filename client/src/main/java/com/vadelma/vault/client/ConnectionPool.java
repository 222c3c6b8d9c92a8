package com.vadelma.vault.client;

import com.vadelma.vault.network.EventLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ApplicationProtocolNegotiationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateExpiredException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One event loop's connections to one gateway, and the requests that wait for them. Connections are
 * opened on demand. Confined to that event loop.
 */
final class ConnectionPool {
  /** Bounds the TLS handshakes that a burst of requests starts. */
  private static final int MAX_ON_DEMAND_HANDSHAKES = 16;

  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  final Gateway gateway;
  private final EventLoop eventLoop;
  private final Bootstrap bootstrap;
  private final int maxConnections;
  private final int maxOnDemandHandshakes;
  private final int maxQueuedRequests;
  private final long timeoutNanos;
  private final Map<Channel, Connection> connections = new HashMap<>();
  private final Set<Channel> connectingChannels = new HashSet<>();

  /** The connections that {@link #reopenConnections} has replaced, until they are closed. */
  private final Set<Channel> drainingChannels = new HashSet<>();

  private final Set<Exchange> queue = new LinkedHashSet<>();
  private final Set<Exchange> outstandingExchanges = new HashSet<>();

  /** One element for each further request that a connection can carry. */
  private final ArrayDeque<Connection> freeSlots = new ArrayDeque<>();

  private SslContext sslContext;
  private boolean closed;

  ConnectionPool(
      Gateway gateway,
      EventLoop eventLoop,
      SslContext sslContext,
      ClientConfig config,
      int maxConnections) {
    this.gateway = gateway;
    this.eventLoop = eventLoop;
    this.sslContext = sslContext;
    bootstrap =
        EventLoops.createBootstrap(eventLoop, CONNECT_TIMEOUT_MILLIS).handler(new TlsInitializer());
    this.maxConnections = maxConnections;
    maxQueuedRequests = config.divideAmongThreads(config.maxQueuedRequests);
    maxOnDemandHandshakes = config.http2 ? 1 : MAX_ON_DEMAND_HANDSHAKES;
    timeoutNanos = config.attemptTimeout.toNanos();
  }

  void submitExchange(Exchange exchange) {
    if (closed || queue.size() >= maxQueuedRequests) {
      exchange.failAttempt(
          closed
              ? "the client is closed"
              : "maxQueuedRequests is reached; send fewer requests at once");
      return;
    }
    startTimer(exchange);
    outstandingExchanges.add(exchange);
    gateway.recordExchangeStart();
    exchange.result.whenComplete(
        (response, failure) -> {
          Objects.requireNonNull(exchange.timer).cancel(false);
          outstandingExchanges.remove(exchange);
          gateway.recordExchangeEnd(response != null);
        });
    queue.add(exchange);
    dispatchQueue();
  }

  void releaseSlot(Connection connection) {
    freeSlots.add(connection);
    dispatchQueue();
  }

  void addConnection(Channel channel, Connection connection) {
    connectingChannels.remove(channel);
    connections.put(channel, connection);
    for (int slot = 0; slot < connection.getCapacity(); slot++) {
      freeSlots.add(connection);
    }
    dispatchQueue();
  }

  /** Fails {@code exchange} with a transport error, unless it is already complete. */
  void failExchange(Exchange exchange, String cause) {
    if (!exchange.result.isDone()) {
      gateway.reachable = false;
      exchange.failAttempt("no response from " + gateway.url + ": " + cause);
    }
  }

  /** Fails the attempts that need not wait any longer for this silent gateway. */
  void abortSilentExchanges() {
    for (Exchange exchange : List.copyOf(outstandingExchanges)) {
      if (exchange.mayAbort.getAsBoolean()) {
        abortExchange(exchange, "the gateway is silent");
      }
    }
  }

  /** Closes every connection once it is idle, and opens the maximum number of new ones at once. */
  void reopenConnections() {
    drainConnections();
    for (int count = connectingChannels.size(); count < maxConnections; count++) {
      openConnection();
    }
  }

  /** Sends no further request on a connection of the previous context. */
  void replaceSslContext(SslContext newContext) {
    sslContext = newContext;
    List<Channel> handshakingChannels = List.copyOf(connectingChannels);
    connectingChannels.clear();
    handshakingChannels.forEach(Channel::close);
    drainConnections();
    dispatchQueue();
  }

  private void drainConnections() {
    List.copyOf(connections.values()).forEach(Connection::closeWhenIdle);
    drainingChannels.addAll(connections.keySet());
    connections.clear();
    freeSlots.clear();
  }

  void close() {
    closed = true;
    failQueue("the client is closed");
    // Closes each socket here, because without a quiet period Netty can end a loop and leave them
    // open.
    List.copyOf(connections.keySet()).forEach(Channel::close);
    List.copyOf(drainingChannels).forEach(Channel::close);
  }

  private void dispatchQueue() {
    while (!queue.isEmpty() && !freeSlots.isEmpty()) {
      Connection connection = freeSlots.remove();
      if (connection.isUsable()) {
        Exchange oldest = queue.iterator().next();
        queue.remove(oldest);
        connection.sendRequest(oldest);
      }
    }
    if (connectingChannels.size() < Math.min(queue.size(), maxOnDemandHandshakes)
        && connections.size() + connectingChannels.size() < maxConnections) {
      openConnection();
    }
  }

  private long getTimeoutNanos(Exchange exchange) {
    return timeoutNanos * exchange.timeoutFactor;
  }

  private void startTimer(Exchange exchange) {
    exchange.timer =
        eventLoop.schedule(
            () -> expireExchange(exchange), getTimeoutNanos(exchange), TimeUnit.NANOSECONDS);
  }

  private void expireExchange(Exchange exchange) {
    if (exchange.pollDownloadProgress()) {
      startTimer(exchange);
      return;
    }
    exchange.timedOut = true;
    String cause =
        "timeout after " + TimeUnit.NANOSECONDS.toMillis(getTimeoutNanos(exchange)) + " ms";
    abortExchange(
        exchange, exchange.abortAction == null ? cause + " without a free connection" : cause);
  }

  private void abortExchange(Exchange exchange, String cause) {
    Runnable abortAction = exchange.abortAction;
    if (abortAction == null) {
      queue.remove(exchange);
    } else {
      eventLoop.execute(abortAction);
    }
    failExchange(exchange, cause);
  }

  private void openConnection() {
    ChannelFuture attempt = bootstrap.connect(gateway.url.getHost(), gateway.port);
    Channel channel = attempt.channel();
    connectingChannels.add(channel);
    attempt.addListener(
        future -> {
          if (future.isSuccess()) {
            // Deferred, so that a failed handshake reports its own cause first.
            channel
                .closeFuture()
                .addListener(
                    closure ->
                        eventLoop.execute(
                            () ->
                                removeChannel(
                                    channel, "the connection was closed during the handshake")));
          } else {
            removeChannel(channel, String.valueOf(future.cause().getMessage()));
          }
        });
  }

  private void removeChannel(Channel channel, String cause) {
    drainingChannels.remove(channel);
    if (connectingChannels.remove(channel)) {
      if (connections.isEmpty()) {
        failQueue(cause);
      }
    } else if (connections.remove(channel) != null) {
      dispatchQueue();
    }
  }

  private void failQueue(String cause) {
    List<Exchange> waiting = List.copyOf(queue);
    queue.clear();
    waiting.forEach(exchange -> failExchange(exchange, cause));
  }

  private final class TlsInitializer extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {
      SslHandler tls = sslContext.newHandler(channel.alloc(), gateway.url.getHost(), gateway.port);
      tls.setHandshakeTimeout(timeoutNanos, TimeUnit.NANOSECONDS);
      channel.pipeline().addLast(tls, new ProtocolSelector());
    }
  }

  private final class ProtocolSelector extends ApplicationProtocolNegotiationHandler {
    ProtocolSelector() {
      super(ApplicationProtocolNames.HTTP_1_1);
    }

    @Override
    protected void configurePipeline(ChannelHandlerContext context, String protocol) {
      Channel channel = context.channel();
      if (protocol.equals(ApplicationProtocolNames.HTTP_2)) {
        Http2Connection.installOn(ConnectionPool.this, channel);
      } else {
        addConnection(channel, Http1Connection.installOn(ConnectionPool.this, channel));
      }
    }

    /** Omits the stack trace that the default logs. The closed channel fails the requests. */
    @Override
    protected void handshakeFailure(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      removeChannel(context.channel(), describeHandshakeFailure(cause));
      context.close();
    }
  }

  private static String describeHandshakeFailure(Throwable failure) {
    if (failure.getCause() != null) {
      return describeHandshakeFailure(failure.getCause());
    }
    return failure instanceof CertificateExpiredException
        ? "TLS handshake failed: the gateway's certificate has expired ("
            + failure.getMessage()
            + "); run 'vadelma certificates renew'"
        : "TLS handshake failed (check the CA file): " + failure.getMessage();
  }
}
