package com.vadelma.vault.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes a busy event loop poll its sockets and tasks once per interval, as interrupt coalescing
 * does for a network card.
 *
 * <p>Between polls the thread sleeps outside epoll, so no packet wakes it, and each poll serves
 * several requests. A task from another thread, such as a shard's batch of outcomes, advances the
 * next poll without raising the mean rate of polls. A loop that polls less often than the interval
 * on average never sleeps. journal/http-cost.md has the gain.
 */
final class PacedIoHandler implements IoHandler {
  private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** So many polls may follow an idle period without a delay. */
  private static final int BURST_POLL_COUNT = 4;

  private final IoHandler delegate;
  private long nextPollNanos = System.nanoTime();

  /** The loop's thread while a task may end its sleep, otherwise null. */
  private volatile @Nullable Thread wakeableThread;

  PacedIoHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  @Override
  public int run(IoHandlerContext context) {
    if (context.canBlock()) {
      long now = System.nanoTime();
      long delayNanos = nextPollNanos - now;
      sleepUntilNextPoll(context);
      nextPollNanos =
          now + Math.max(delayNanos, -BURST_POLL_COUNT * INTERVAL_NANOS) + INTERVAL_NANOS;
    }
    return delegate.run(context);
  }

  /**
   * A task ends only the last interval of the sleep, which bounds the polls of a stream of tasks.
   */
  private void sleepUntilNextPoll(IoHandlerContext context) {
    LockSupport.parkNanos(nextPollNanos - INTERVAL_NANOS - System.nanoTime());
    wakeableThread = Thread.currentThread();
    // Checks again, because a task that arrived before wakeableThread was set unparked no thread.
    if (context.canBlock()) {
      LockSupport.parkNanos(nextPollNanos - System.nanoTime());
    }
    wakeableThread = null;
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
    LockSupport.unpark(wakeableThread);
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
