package com.vadelma.vault.network;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Resolves host names outside the event loops. Netty's default resolver blocks the loop, so one
 * slow name would stall the connections to every other node. Each host has at most one lookup, and
 * so one thread, in progress. Thread-safe.
 */
final class BackgroundResolverGroup extends AddressResolverGroup<InetSocketAddress> {
  /** A blocking lookup, such as {@link InetAddress#getAllByName}. */
  interface HostLookup {
    InetAddress[] findAddresses(String host) throws UnknownHostException;
  }

  private final Executor executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));
  private final Map<String, CompletableFuture<List<InetAddress>>> pendingLookups =
      new ConcurrentHashMap<>();
  private final HostLookup hostLookup;

  BackgroundResolverGroup(HostLookup hostLookup) {
    this.hostLookup = hostLookup;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
    return new InetNameResolver(eventLoop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        resolveHost(host, addresses -> addresses.get(0), promise, eventLoop);
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        resolveHost(host, Function.identity(), promise, eventLoop);
      }
    }.asAddressResolver();
  }

  /** Completes {@code promise} on its loop: after that has terminated, Netty would log an error. */
  private <T> void resolveHost(
      String host,
      Function<List<InetAddress>, T> selector,
      Promise<T> promise,
      EventExecutor eventLoop) {
    var created = new CompletableFuture<List<InetAddress>>();
    CompletableFuture<List<InetAddress>> pending = pendingLookups.putIfAbsent(host, created);
    (pending == null ? created : pending)
        .whenCompleteAsync(
            (addresses, failure) -> {
              if (failure == null) {
                promise.trySuccess(selector.apply(addresses));
              } else {
                promise.tryFailure(failure);
              }
            },
            eventLoop);
    if (pending == null) {
      executor.execute(() -> runLookup(host, created));
    }
  }

  private void runLookup(String host, CompletableFuture<List<InetAddress>> result) {
    try {
      result.complete(List.of(hostLookup.findAddresses(host)));
    } catch (UnknownHostException | RuntimeException e) {
      result.completeExceptionally(e);
    } finally {
      pendingLookups.remove(host);
    }
  }
}
