package com.vadelma.vault.testrunner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Runs jobs on disjoint sets of cores. */
final class CorePool {
  private static final String AFFINITY_FIELD = "Cpus_allowed_list:";

  private CorePool() {}

  /** Returns the numbers of the cores on which this process may run. */
  static List<Integer> readAllowedCores() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(AFFINITY_FIELD))
        .flatMap(line -> Arrays.stream(line.substring(AFFINITY_FIELD.length()).strip().split(",")))
        .map(range -> Arrays.stream(range.split("-")).map(Integer::valueOf).toList())
        .flatMap(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).boxed())
        // A container's CPU quota can be lower than its affinity mask.
        .limit(Runtime.getRuntime().availableProcessors())
        .toList();
  }

  /**
   * Calls {@code action} for each job with its cores, and returns when all calls have ended. A job
   * that needs more than {@code cores} gets all of them. Jobs start in their order, so small ones
   * cannot starve a large one.
   */
  static <T> List<Future<T>> runJobs(
      List<TestJob> jobs, List<Integer> cores, BiFunction<TestJob, List<Integer>, T> action)
      throws InterruptedException {
    BlockingQueue<Integer> freeCores = new PriorityBlockingQueue<>(cores);
    var results = new ArrayList<Future<T>>();
    try (var executor = Executors.newCachedThreadPool()) {
      for (TestJob job : jobs) {
        var jobCores = new ArrayList<Integer>();
        while (jobCores.size() < Math.min(job.kind().coreCount, cores.size())) {
          jobCores.add(freeCores.take());
        }
        results.add(
            executor.submit(
                () -> {
                  try {
                    return action.apply(job, jobCores);
                  } finally {
                    freeCores.addAll(jobCores);
                  }
                }));
      }
    }
    return results;
  }
}
