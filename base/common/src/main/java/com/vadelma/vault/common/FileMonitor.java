package com.vadelma.vault.common;

import com.vadelma.vault.network.PeriodicTasks;
import java.io.Closeable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Repeats checks of a node's files on a thread of its own, and halts the process if one throws. */
public final class FileMonitor implements Closeable {
  private static final int CHECK_INTERVAL_MILLIS = 1000;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("file-monitor").daemon().factory());

  public FileMonitor(Runnable... checks) {
    for (Runnable check : checks) {
      PeriodicTasks.scheduleRepeating(
          timer, CHECK_INTERVAL_MILLIS, check, EventLoopScheduler::haltProcess);
    }
  }

  @Override
  public void close() {
    timer.close();
  }
}
