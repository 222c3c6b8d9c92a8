package com.vadelma.vault.gateway.routing;

import java.util.concurrent.Executor;

/**
 * Coalesces requests to run a flush. It runs once, after the tasks that its thread has queued, so
 * one system call or hand-off serves all of them. Confined to the executor's thread.
 */
final class CoalescedTask {
  private final Executor executor;
  private final Runnable flush;
  private boolean scheduled;

  CoalescedTask(Executor executor, Runnable flush) {
    this.executor = executor;
    this.flush = flush;
  }

  void requestRun() {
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
