package com.vadelma.vault.gateway;

import com.vadelma.vault.common.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes threads, sockets and files in the reverse order of their creation. Thread-safe. */
final class Resources implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Resources.class);
  private static final int MAX_DEFAULT_THREADS = 4;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();

  /** Returns the system property {@code vadelma.POOL.threads}, or half the cores up to four. */
  static int getThreadCount(String pool) {
    int cores = Runtime.getRuntime().availableProcessors();
    return Integer.getInteger(
        "vadelma." + pool + ".threads", Math.clamp(cores / 2, 1, MAX_DEFAULT_THREADS));
  }

  <T extends AutoCloseable> T add(T resource) {
    resources.push(resource);
    return resource;
  }

  EventLoopGroup addEventLoops(String name, int threadCount) {
    EventLoopGroup group = EventLoops.createGroup(name, threadCount);
    resources.push(
        () -> group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).await());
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
