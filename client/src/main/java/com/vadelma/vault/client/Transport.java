package com.vadelma.vault.client;

import com.vadelma.vault.network.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** The I/O threads, each with its own connections to every gateway. Thread-safe. */
final class Transport implements AutoCloseable {
  final List<Gateway> gateways;
  final boolean isBulk;
  final List<EventLoop> eventLoops = new ArrayList<>();
  final ClusterTimeEstimator clusterTime = new ClusterTimeEstimator();
  final IntFunction<Duration> writeLifetime;
  private final EventLoopGroup group;
  private final ConnectionPool[][] pools;

  /** One more connection to each gateway, so that a probe never queues behind slow requests. */
  private final ConnectionPool[] probePools;

  private final boolean http2;
  private volatile GatewayTrustManager trust;

  Transport(ClientConfig config, TrustManagerFactory authorities) throws IOException {
    isBulk = config.isBulk;
    http2 = config.http2;
    trust =
        RevocationMonitor.addListFile(
            new GatewayTrustManager((X509ExtendedTrustManager) authorities.getTrustManagers()[0]),
            config.getCaFile());
    SslContext sslContext = createSslContext(trust, http2);
    writeLifetime = config::getWriteLifetime;
    gateways = config.getGatewayUrls().stream().map(url -> new Gateway(url, config.token)).toList();
    group = EventLoops.createGroup("vault-client", config.threadCount);
    group.forEach(executor -> eventLoops.add((EventLoop) executor));
    BiFunction<EventLoop, Integer, ConnectionPool[]> createPools =
        (eventLoop, maxConnections) ->
            gateways.stream()
                .map(
                    gateway ->
                        new ConnectionPool(gateway, eventLoop, sslContext, config, maxConnections))
                .toArray(ConnectionPool[]::new);
    int connectionsPerPool = config.divideAmongThreads(config.connectionsPerGateway);
    pools =
        eventLoops.stream()
            .map(eventLoop -> createPools.apply(eventLoop, connectionsPerPool))
            .toArray(ConnectionPool[][]::new);
    probePools = createPools.apply(eventLoops.get(0), 1);
  }

  private static SslContext createSslContext(GatewayTrustManager trust, boolean http2)
      throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient().trustManager(trust).endpointIdentificationAlgorithm("HTTPS");
    if (http2) {
      builder.applicationProtocolConfig(
          new ApplicationProtocolConfig(
              ApplicationProtocolConfig.Protocol.ALPN,
              ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
              ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
              ApplicationProtocolNames.HTTP_2,
              ApplicationProtocolNames.HTTP_1_1));
    }
    return builder.build();
  }

  GatewayTrustManager getTrust() {
    return trust;
  }

  /** A change replaces all connections and TLS sessions, which no trust manager checks again. */
  void setTrust(GatewayTrustManager newTrust) throws IOException {
    if (newTrust.equals(trust)) {
      return;
    }
    SslContext sslContext = createSslContext(newTrust, http2);
    trust = newTrust;
    forEachPool(pool -> pool.replaceSslContext(sslContext));
    for (ConnectionPool pool : probePools) {
      eventLoops.get(0).execute(() -> pool.replaceSslContext(sslContext));
    }
  }

  /** Makes one attempt. A call from an I/O thread stays on that thread. */
  CompletableFuture<ApiResponse> sendAttempt(int gatewayIndex, Exchange exchange) {
    int loopIndex = findCurrentLoop();
    if (loopIndex >= 0) {
      pools[loopIndex][gatewayIndex].submitExchange(exchange);
      return exchange.result;
    }
    loopIndex = ThreadLocalRandom.current().nextInt(pools.length);
    ConnectionPool pool = pools[loopIndex][gatewayIndex];
    try {
      eventLoops.get(loopIndex).execute(() -> pool.submitExchange(exchange));
    } catch (RejectedExecutionException e) {
      exchange.failAttempt("the client is closed");
    }
    return exchange.result;
  }

  /** Must be called on the first I/O thread. */
  CompletableFuture<ApiResponse> sendProbe(int gatewayIndex, ApiRequest request) {
    var exchange = new Exchange(request, 0);
    probePools[gatewayIndex].submitExchange(exchange);
    return exchange.result;
  }

  void abortSilentExchanges(Gateway gateway) {
    forEachPool(
        pool -> {
          if (pool.gateway == gateway) {
            pool.abortSilentExchanges();
          }
        });
  }

  /** Returns the index of the calling I/O thread, or -1 on any other thread. */
  int findCurrentLoop() {
    for (int index = 0; index < pools.length; index++) {
      if (eventLoops.get(index).inEventLoop()) {
        return index;
      }
    }
    return -1;
  }

  void forEachPool(Consumer<ConnectionPool> action) {
    for (int index = 0; index < pools.length; index++) {
      for (ConnectionPool pool : pools[index]) {
        eventLoops.get(index).execute(() -> action.accept(pool));
      }
    }
  }

  boolean isClosed() {
    return group.isShuttingDown();
  }

  @Override
  public void close() {
    beginShutdown();
    // An I/O thread would wait for its own termination.
    if (findCurrentLoop() < 0) {
      group.terminationFuture().awaitUninterruptibly();
    }
  }

  private synchronized void beginShutdown() {
    if (!isClosed()) {
      forEachPool(ConnectionPool::close);
      for (ConnectionPool pool : probePools) {
        eventLoops.get(0).execute(pool::close);
      }
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
