package com.vadelma.vault.common;

import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks on a Netty event loop. A task that throws has left its thread's state undefined, so
 * the process halts. Tasks submitted after shutdown began are dropped.
 */
public final class EventLoopScheduler implements Scheduler {
  private static final Logger LOG = LoggerFactory.getLogger(EventLoopScheduler.class);

  private final EventLoop loop;

  public EventLoopScheduler(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    try {
      if (delayNanos <= 0) {
        loop.execute(() -> runOrHalt(task));
      } else {
        loop.schedule(() -> runOrHalt(task), delayNanos, TimeUnit.NANOSECONDS);
      }
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropped a task because its event loop has shut down", e);
    }
  }

  private void runOrHalt(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      if (loop.isShuttingDown()) {
        LOG.debug("A task failed during shutdown", e);
        return;
      }
      haltProcess(e);
    }
  }

  /** Ends the process without running shutdown hooks, which would act on broken state. */
  public static void haltProcess(Throwable cause) {
    try {
      LOG.error("Halting after a fatal error on {}", Thread.currentThread().getName(), cause);
      NodeRuntime.flushLog();
    } finally {
      Runtime.getRuntime().halt(NodeExit.getExitCode(cause));
    }
  }
}
