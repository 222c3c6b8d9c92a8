package com.vadelma.vault.gateway;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.network.EventLoops;
import com.vadelma.vault.postgresql.DatabaseRegistry;
import com.vadelma.vault.postgresql.PostgresqlStorageTransport;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.StorageEventLoops;
import com.vadelma.vault.protocol.StorageTransport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes threads, sockets and files in the reverse order of their creation. Thread-safe. */
final class Resources implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Resources.class);

  /** Each thread adds wake-ups and forwarding connections; see journal/http-cost.md. */
  private static final int MAX_DEFAULT_HTTP_THREADS = 2;

  private static final int MAX_DEFAULT_STORAGE_THREADS = 2;
  private static final int SHUTDOWN_TIMEOUT_MILLIS = 2000;

  /**
   * How long an event loop keeps running after its shutdown starts. With 0, Netty can end a loop
   * without closing its sockets.
   */
  private static final int QUIET_PERIOD_MILLIS = 50;

  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();

  /** Returns the system property {@code vadelma.POOL.threads}, or half the cores up to a limit. */
  static int getThreadCount(String pool, int maxDefaultCount) {
    int cores = Runtime.getRuntime().availableProcessors();
    return Integer.getInteger(
        "vadelma." + pool + ".threads", Math.clamp(cores / 2, 1, maxDefaultCount));
  }

  <T extends AutoCloseable> T add(T resource) {
    resources.push(resource);
    return resource;
  }

  EventLoopGroup addHttpLoops() {
    int threadCount = getThreadCount("http", MAX_DEFAULT_HTTP_THREADS);
    return addGroup(EventLoops.createPacedGroup("http", threadCount), QUIET_PERIOD_MILLIS);
  }

  StorageEventLoops addStorageLoops() {
    int threadCount = getThreadCount("storage", MAX_DEFAULT_STORAGE_THREADS);
    return new StorageEventLoops(
        addGroup(EventLoops.createGroup("storage", threadCount), QUIET_PERIOD_MILLIS),
        addGroup(EventLoops.createGroup("storage-bulk", threadCount), QUIET_PERIOD_MILLIS));
  }

  /** Returns a transport for a tool, which creates no tables at a PostgreSQL member. */
  StorageTransport addStorageTransport(GatewayConfig config, StorageEventLoops loops, NodeTls tls) {
    return addStorageTransport(config, DatabaseRegistry.readSnapshot(config), loops, tls);
  }

  /** Returns a transport, with connections of its own, to the members of every kind. */
  StorageTransport addStorageTransport(
      GatewayConfig config, DatabaseRegistry registry, StorageEventLoops loops, NodeTls tls) {
    return add(new PostgresqlStorageTransport(config, registry, 1))
        .combineWith(add(new NettyStorageTransport(loops, tls)));
  }

  Scheduler addThread(String name) {
    return new EventLoopScheduler(addGroup(EventLoops.createGroup(name, 1), 0).next());
  }

  /** Returns a thread that owns sockets as well as state. */
  EventLoop addSocketLoop(String name) {
    return addGroup(EventLoops.createGroup(name, 1), QUIET_PERIOD_MILLIS).next();
  }

  private EventLoopGroup addGroup(EventLoopGroup group, int quietMillis) {
    resources.push(
        () ->
            group
                .shutdownGracefully(quietMillis, SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .await());
    return group;
  }

  @Override
  public void close() {
    AutoCloseable resource;
    while ((resource = resources.poll()) != null) {
      try {
        resource.close();
      } catch (Exception e) {
        LOG.warn("Closing a resource failed", e);
      }
    }
  }
}
