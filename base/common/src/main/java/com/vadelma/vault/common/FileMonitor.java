package com.vadelma.vault.common;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Repeats checks of a node's files on a thread of its own, and halts the process if one throws. */
public final class FileMonitor implements Closeable {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;

  private final EventLoop loop =
      new DefaultEventLoop(new DefaultThreadFactory("file-monitor", true));
  private final Scheduler scheduler = new EventLoopScheduler(loop);

  public FileMonitor(Runnable... checks) {
    Arrays.stream(checks).forEach(this::scheduleCheck);
  }

  private void scheduleCheck(Runnable check) {
    scheduler.schedule(
        CHECK_INTERVAL_NANOS,
        () -> {
          check.run();
          scheduleCheck(check);
        });
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
