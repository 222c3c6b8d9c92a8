package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.network.CoalescedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Hands tasks from one thread to another in batches. Confined to the source thread. */
final class BatchingExecutor implements Executor {
  private final Executor target;
  private final CoalescedTask handOff;
  private List<Runnable> batch = new ArrayList<>();

  BatchingExecutor(Scheduler source, Executor target) {
    this.target = target;
    handOff = new CoalescedTask(source, this::handOffBatch);
  }

  @Override
  public void execute(Runnable task) {
    batch.add(task);
    handOff.requestRun();
  }

  private void handOffBatch() {
    List<Runnable> tasks = batch;
    batch = new ArrayList<>();
    target.execute(() -> tasks.forEach(Runnable::run));
  }
}
