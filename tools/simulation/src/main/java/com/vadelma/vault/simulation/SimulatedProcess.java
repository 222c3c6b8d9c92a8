package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Scheduler;
import java.util.ArrayDeque;

/** One incarnation of a node: a thread that can be paused, resumed and killed. */
public final class SimulatedProcess implements Scheduler {
  private final EventQueue events;
  private final long clockOriginNanos;
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private boolean alive = true;
  private boolean paused;

  SimulatedProcess(EventQueue events, long clockOriginNanos) {
    this.events = events;
    this.clockOriginNanos = clockOriginNanos;
  }

  @Override
  public long nanoTime() {
    return clockOriginNanos + events.getNowNanos();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.schedule(delayNanos, () -> runTask(task));
  }

  /** Runs {@code task} now, or when the process resumes, or never if it is dead. */
  void runTask(Runnable task) {
    if (alive && paused) {
      deferredTasks.add(task);
    } else if (alive) {
      task.run();
    }
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isRunning() {
    return alive && !paused;
  }

  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    while (isRunning() && !deferredTasks.isEmpty()) {
      deferredTasks.remove().run();
    }
  }

  public void kill() {
    alive = false;
  }
}
