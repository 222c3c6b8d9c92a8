package com.vadelma.vault.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes a busy event loop poll its sockets and tasks once per interval, as interrupt coalescing
 * does for a network card.
 *
 * <p>Between polls the thread sleeps outside epoll, so neither a packet nor a task from another
 * thread wakes it, and each poll serves several requests. A loop that polls less often than the
 * interval on average never sleeps. journal/throughput.md has the gain.
 */
final class PacedIoHandler implements IoHandler {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** So many polls may follow an idle period without a delay. */
  private static final int BURST_POLL_COUNT = 4;

  private final IoHandler delegate;
  private long nextPollNanos = System.nanoTime();

  PacedIoHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  @Override
  public int run(IoHandlerContext context) {
    if (context.canBlock()) {
      long now = System.nanoTime();
      long delayNanos = nextPollNanos - now;
      LockSupport.parkNanos(delayNanos);
      nextPollNanos =
          now + Math.max(delayNanos, -BURST_POLL_COUNT * INTERVAL_NANOS) + INTERVAL_NANOS;
    }
    return delegate.run(context);
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
