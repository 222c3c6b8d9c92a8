package com.vadelma.vault.gateway.monitoring;

import com.vadelma.vault.common.Scheduler;
import io.prometheus.metrics.core.metrics.Summary;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Exports the CPU time of the shard threads' long tasks. Thread-safe. */
public final class ShardTaskMetrics {
  private static final long MIN_RECORDED_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int WINDOW_SECONDS = 60;

  private final Summary longTasks;
  private final LongSupplier threadCpuNanos;

  public ShardTaskMetrics(PrometheusRegistry registry) {
    this(registry, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  }

  ShardTaskMetrics(PrometheusRegistry registry, LongSupplier threadCpuNanos) {
    this.threadCpuNanos = threadCpuNanos;
    longTasks =
        Summary.builder()
            .name("vadelma_long_task_cpu_seconds")
            .help("CPU time of the shard threads' tasks over 1 ms; quantiles cover the last minute")
            .quantile(0.99, 0.001)
            .quantile(1, 0)
            .maxAgeSeconds(WINDOW_SECONDS)
            .withoutExemplars()
            .register(registry);
  }

  /** Returns a scheduler that times each task. {@code thread} must be a single thread. */
  public Scheduler timeTasks(Scheduler thread) {
    return new TimedScheduler(thread);
  }

  private final class TimedScheduler implements Scheduler {
    private final Scheduler thread;
    private long lastCpuNanos;

    /** The wall-clock time of the tasks since the last reading of the CPU clock. */
    private long unmeasuredNanos;

    TimedScheduler(Scheduler thread) {
      this.thread = thread;
    }

    @Override
    public long nanoTime() {
      return thread.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      thread.execute(() -> runTask(task));
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      thread.schedule(delayNanos, () -> runTask(task));
    }

    /**
     * Reads the CPU clock once for each millisecond of tasks, because that is a system call. A task
     * that was descheduled may therefore be charged for the short tasks just before it.
     */
    private void runTask(Runnable task) {
      long startNanos = nanoTime();
      task.run();
      long wallNanos = nanoTime() - startNanos;
      unmeasuredNanos += wallNanos;
      if (unmeasuredNanos < MIN_RECORDED_NANOS) {
        return;
      }
      unmeasuredNanos = 0;
      long cpuNanos = threadCpuNanos.getAsLong();
      long taskNanos = Math.min(wallNanos, cpuNanos - lastCpuNanos);
      lastCpuNanos = cpuNanos;
      if (taskNanos > MIN_RECORDED_NANOS) {
        longTasks.observe(Unit.nanosToSeconds(taskNanos));
      }
    }
  }
}
