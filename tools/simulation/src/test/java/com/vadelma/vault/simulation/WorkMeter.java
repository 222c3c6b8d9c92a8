package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.simulation.steps.StepCounter;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.regex.Pattern;

/**
 * Counts the shard thread's steps in a {@link ScaledShard}. It needs a JVM with the options of
 * {@link StepInstrumenter}.
 */
final class WorkMeter {
  private static final int NODES_PER_PROVIDER = 8;
  private static final int RATE = 6560;
  private static final int PHASE_SECONDS = 4;
  private static final int RECORDS_PER_WARM_UP_SECOND = 25_000;

  /** The JVM's linking, and the backup's pages, which a scaled shard does not scale. */
  private static final Pattern UNCOUNTED_METHODS =
      Pattern.compile("(MethodHandleNatives|ClassLoader|BackupExtent|FullBackupWriter)\\..*");

  /** Loops whose cap exceeds the smaller shard. They count only towards the longest task. */
  private static final Pattern CAPPED_METHODS =
      Pattern.compile("(ListingChecker|ExtentScanner)\\b.*|BatchSender.forgetSecrets");

  private final ScaledShard shard;
  private long maxTaskSteps;

  /** What steps are divided by. */
  enum Unit {
    OPERATION,
    /** The same at a fixed time after the uniform load, when a larger shard is still cold. */
    EARLY_OPERATION,
    /** One second of the ticks and status polls of a shard without requests. */
    IDLE_SECOND,
    /** The same, with one scan of the extents added. */
    IDLE_SECOND_WITH_SCAN,
    /** One page of the window that a new leader reads. */
    INHERITED_PAGE,
    REPAIR_TASK
  }

  /** {@code stepsByMethod} is per unit, and by the innermost method of the shard module. */
  record Work(Map<String, Double> stepsByMethod, long maxTaskSteps) implements Serializable {
    double sumSteps() {
      return stepsByMethod.values().stream().mapToDouble(Double::doubleValue).sum();
    }
  }

  private WorkMeter(int recordCount) {
    shard = ScaledShard.createInSteadyState(recordCount, NODES_PER_PROVIDER);
  }

  /** Takes the number of records and the file for the serialized result. */
  static void main(String[] arguments) throws IOException {
    Map<Unit, Work> work = new WorkMeter(Integer.parseInt(arguments[0])).measureAllUnits();
    try (var output = new ObjectOutputStream(Files.newOutputStream(Path.of(arguments[1])))) {
      output.writeObject(work);
    }
  }

  private Map<Unit, Work> measureAllUnits() {
    var work = new EnumMap<Unit, Work>(Unit.class);
    int warmUpSeconds = (int) shard.getRecordCount() / RECORDS_PER_WARM_UP_SECOND;
    shard.runHospitalLoad(RATE, PHASE_SECONDS);
    // The periods are primes, so that they do not coincide with the length of a loop.
    Work operationWork = measureWork(499, this::runOperations);
    work.put(Unit.EARLY_OPERATION, operationWork);
    // The uniform load has left the cache cold and the sweep in live pages. The number of
    // operations that ends this phase grows with the shard.
    if (warmUpSeconds > PHASE_SECONDS) {
      shard.runHospitalLoad(RATE, Math.max(0, warmUpSeconds - 2 * PHASE_SECONDS));
      operationWork = measureWork(499, this::runOperations);
    }
    work.put(Unit.OPERATION, operationWork);
    runIdle();
    work.put(Unit.IDLE_SECOND, measureWork(7, this::runIdle));
    work.put(Unit.IDLE_SECOND_WITH_SCAN, measureWork(7, this::runIdleWithScan));
    work.put(Unit.REPAIR_TASK, measureWork(499, this::runRepair));
    work.put(Unit.INHERITED_PAGE, measureWork(997, this::runTakeover));
    return work;
  }

  private double runOperations() {
    shard.runHospitalLoad(RATE, PHASE_SECONDS);
    return RATE * PHASE_SECONDS;
  }

  private double runIdle() {
    shard.events.runFor(SECONDS.toNanos(PHASE_SECONDS));
    return PHASE_SECONDS;
  }

  private double runIdleWithScan() {
    Runnable scan = () -> shard.getPages().getExtents().stream().filter(Extent::isPinned).toList();
    for (int second = 0; second < PHASE_SECONDS; second++) {
      shard.events.schedule(SECONDS.toNanos(second), () -> shard.taskRunner.execute(scan));
    }
    return runIdle();
  }

  private double runRepair() {
    long earlierCount = shard.metrics.getCount(Counter.EXTENTS_REPAIRED);
    shard.providers.loseNode(shard.membership.nodes().getFirst());
    runIdle();
    Invariant.REDUNDANCY_RETURNS.check(
        shard.events.runUntil(
            SECONDS.toNanos(3600), () -> shard.getLeaderStatus().repairBacklogExtents() == 0),
        () -> "the repair did not finish");
    return shard.metrics.getCount(Counter.EXTENTS_REPAIRED) - earlierCount;
  }

  private double runTakeover() {
    int windowPages = shard.getPages().getRecentlyRetiredCount();
    long earlierCount = shard.metrics.getCount(Counter.PAGES_READ);
    shard.replaceLeader();
    Invariant.REFILL_READS_THE_WHOLE_WINDOW.check(
        shard.events.runUntil(
            SECONDS.toNanos(3600),
            () -> shard.metrics.getCount(Counter.PAGES_READ) - earlierCount > 0.9 * windowPages),
        () -> "the refill did not finish");
    runIdle();
    return windowPages;
  }

  /** Runs {@code phase}, which returns its number of units. */
  private Work measureWork(int samplingPeriod, DoubleSupplier phase) {
    var stepsByMethod = new TreeMap<String, Double>();
    maxTaskSteps = 0;
    shard.taskRunner =
        task -> {
          List<StackTraceElement[]> stacks = StepCounter.sampleTask(task, samplingPeriod);
          stacks.removeIf(stack -> containsMethod(stack, UNCOUNTED_METHODS));
          maxTaskSteps = Math.max(maxTaskSteps, (long) stacks.size() * samplingPeriod);
          stacks.removeIf(stack -> containsMethod(stack, CAPPED_METHODS));
          stacks.forEach(
              stack ->
                  stepsByMethod.merge(
                      findShardMethod(stack), (double) samplingPeriod, Double::sum));
        };
    double unitCount = phase.getAsDouble();
    shard.taskRunner = Runnable::run;
    stepsByMethod.replaceAll((_, steps) -> steps / unitCount);
    return new Work(stepsByMethod, maxTaskSteps);
  }

  private static boolean containsMethod(StackTraceElement[] stack, Pattern names) {
    return Arrays.stream(stack).map(CallTree::formatMethod).anyMatch(names.asMatchPredicate());
  }

  private static String findShardMethod(StackTraceElement[] stack) {
    return Arrays.stream(stack)
        .filter(frame -> frame.getClassName().startsWith("com.vadelma.vault.shard."))
        .map(CallTree::formatMethod)
        .findFirst()
        .orElse("outside the shard");
  }
}
