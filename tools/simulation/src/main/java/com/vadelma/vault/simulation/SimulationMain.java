package com.vadelma.vault.simulation;

import static java.util.concurrent.CompletableFuture.runAsync;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.vadelma.vault.history.History;
import com.vadelma.vault.history.HistoryChecker;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores. With one seed, it also prints the faults of the run. */
public final class SimulationMain {
  private static final int PROGRESS_SEEDS = 100;

  private static final String FAILED_SEEDS = "failed seeds";
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private SimulationMain() {}

  /** Takes the first seed and the count. The exit code is 0 only if all seeds pass. */
  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("expected the arguments  FIRST_SEED SEED_COUNT");
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    // A parallel stream would leave cores idle while its last ranges of seeds run.
    try (var executor = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      LongStream.range(firstSeed, firstSeed + seedCount)
          .mapToObj(seed -> runAsync(() -> runAndReport(seed, seedCount == 1, totals), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
    long failedCount = totals.getOrDefault(FAILED_SEEDS, 0L);
    System.out.printf("%d of %d seeds failed; %s%n", failedCount, seedCount, totals);
    System.exit(failedCount == 0 ? 0 : 1);
  }

  private static void runAndReport(long seed, boolean printsDetails, Map<String, Long> totals) {

    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    SeedReport report = Simulation.runSeed(seed);
    long cpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
    totals.merge("CPU ms", NANOSECONDS.toMillis(cpuNanos), Long::sum);
    if (printsDetails) {
      printDetails(report);
    }
    if (!report.violations().isEmpty()) {
      totals.merge(FAILED_SEEDS, 1L, Long::sum);
      System.out.printf(
          "seed %d (%s) FAILED %s%n",
          seed, report.scenario().kind(), report.violations().getFirst().formatReport());
    }
    addTotals(totals, report);
  }

  private static void printDetails(SeedReport report) {
    System.out.println(report.scenario());
    for (History.Event event : report.history().events()) {
      System.out.printf("%8.3f s  %s%n", event.timeNanos() / 1e9, event.description());
    }
  }

  private static void addTotals(Map<String, Long> totals, SeedReport report) {
    HistoryChecker.countStatuses(report.history())
        .forEach((status, count) -> totals.merge(status.name(), count, Long::sum));
    report.counts().forEach((name, count) -> totals.merge(name, count, Long::sum));
    long finishedCount = totals.merge("seeds", 1L, Long::sum);
    if (finishedCount % PROGRESS_SEEDS == 0) {
      System.err.println(finishedCount + " seeds finished");
    }
  }
}
