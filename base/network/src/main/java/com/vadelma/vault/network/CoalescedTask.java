package com.vadelma.vault.network;

import java.util.concurrent.Executor;

/**
 * Coalesces requests to run a flush. It runs once, after the tasks that its thread has queued, so
 * one system call or hand-off serves all of them. Confined to the executor's thread.
 */
public final class CoalescedTask {
  private final Executor executor;
  private final Runnable flush;
  private boolean scheduled;

  public CoalescedTask(Executor executor, Runnable flush) {
    this.executor = executor;
    this.flush = flush;
  }

  public void requestRun() {
    if (!scheduled) {
      scheduled = true;
      executor.execute(this::runFlush);
    }
  }

  private void runFlush() {
    scheduled = false;
    flush.run();
  }
}
