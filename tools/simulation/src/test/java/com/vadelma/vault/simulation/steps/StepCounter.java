package com.vadelma.vault.simulation.steps;

import java.util.ArrayList;
import java.util.List;

/**
 * Counts the steps of instrumented code, and records the stack once per period of steps. It is
 * patched into java.base, which is why it has a package of its own. Counts one thread only.
 */
public final class StepCounter {
  /** Copying this many array elements is one step. */
  private static final int ELEMENTS_PER_STEP = 64;

  private static Thread countedThread;
  private static long periodSteps;
  private static long remainingSteps;

  /** The latest sample, whose cause is the one before it. */
  private static Throwable lastSample;

  private StepCounter() {}

  public static void countIteration() {
    addSteps(1);
  }

  public static void countCopy(int elementCount) {
    addSteps(elementCount / ELEMENTS_PER_STEP);
  }

  private static void addSteps(int stepCount) {
    if (countedThread != null && Thread.currentThread() == countedThread) {
      for (remainingSteps -= stepCount; remainingSteps < 0; remainingSteps += periodSteps) {
        lastSample = new Throwable(null, lastSample);
      }
    }
  }

  /** Runs {@code task}, and returns one stack for each {@code period} steps that it took. */
  public static List<StackTraceElement[]> sampleTask(Runnable task, int period) {
    periodSteps = period;
    countedThread = Thread.currentThread();
    task.run();
    countedThread = null;
    var stacks = new ArrayList<StackTraceElement[]>();
    for (; lastSample != null; lastSample = lastSample.getCause()) {
      stacks.add(lastSample.getStackTrace());
    }
    return stacks;
  }
}
