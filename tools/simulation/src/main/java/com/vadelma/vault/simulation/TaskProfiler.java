package com.vadelma.vault.simulation;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on the thread that created it, and adds those that take much CPU time to a {@link
 * CallTree}. A second thread samples the stack of each task that has run for a sampling period.
 */
final class TaskProfiler implements Executor, AutoCloseable {
  private static final long SAMPLING_PERIOD_NANOS = 400_000;

  /** In milliseconds of CPU time. */
  final CallTree longTasks = new CallTree();

  private final long minTaskNanos;
  private final Thread thread = Thread.currentThread();
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Thread sampler;
  private volatile @Nullable RunningTask runningTask;
  private long totalCpuNanos;

  private record RunningTask(long startNanos, Queue<StackTraceElement[]> samples) {}

  TaskProfiler(long minTaskNanos) {
    this.minTaskNanos = minTaskNanos;
    sampler = Thread.ofPlatform().daemon().start(this::sampleUntilInterrupted);
  }

  @Override
  public void execute(Runnable task) {
    var running = new RunningTask(System.nanoTime(), new ConcurrentLinkedQueue<>());
    runningTask = running;
    long startCpuNanos = threads.getCurrentThreadCpuTime();
    task.run();
    long cpuNanos = threads.getCurrentThreadCpuTime() - startCpuNanos;
    runningTask = null;
    totalCpuNanos += cpuNanos;
    if (cpuNanos >= minTaskNanos) {
      addTask(cpuNanos, List.copyOf(running.samples()));
    }
  }

  private void addTask(long cpuNanos, List<StackTraceElement[]> samples) {
    List<StackTraceElement[]> counted =
        samples.stream().filter(stack -> !isBackupPageWork(stack)).toList();
    long countedNanos = samples.isEmpty() ? cpuNanos : cpuNanos * counted.size() / samples.size();
    if (countedNanos >= minTaskNanos) {
      longTasks.addTask(countedNanos / 1e6, counted);
    }
  }

  /** Such work is left out, since a {@link ScaledShard} has far too many backup pages. */
  private static boolean isBackupPageWork(StackTraceElement[] stack) {
    return Arrays.stream(stack)
        .map(StackTraceElement::getClassName)
        .anyMatch(name -> name.endsWith(".BackupFormat") || name.endsWith(".BackupSplitter"));
  }

  long getTotalCpuNanos() {
    return totalCpuNanos;
  }

  private void sampleUntilInterrupted() {
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(SAMPLING_PERIOD_NANOS);
      sampleStack();
    }
  }

  private void sampleStack() {
    RunningTask running = runningTask;
    if (running != null && System.nanoTime() - running.startNanos() > SAMPLING_PERIOD_NANOS) {
      running.samples().add(thread.getStackTrace());
    }
  }

  @Override
  public void close() {
    sampler.interrupt();
  }
}
