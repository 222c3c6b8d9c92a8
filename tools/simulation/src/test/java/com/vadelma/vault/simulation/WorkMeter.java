package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.engine.EngineEnvironment;
import com.vadelma.vault.engine.ShardReplica;
import com.vadelma.vault.engine.jobs.LocalJobRunner;
import com.vadelma.vault.shard.api.CacheMemory;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.simulation.ShardCluster.SeededSecureRandom;
import com.vadelma.vault.simulation.steps.StepCounter;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.StorageMetrics;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.storage.memory.VirtualScheduler;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Counts the steps of a shard thread's tasks. It needs a JVM with the options of {@link
 * StepInstrumenter}.
 */
final class WorkMeter implements Scheduler, ReplicatedLog {
  /** A prime, so that it does not coincide with the length of a loop. */
  private static final int SAMPLING_PERIOD = 997;

  private static final int CONCURRENCY = 256;
  private static final int OPERATION_COUNT = 20_000;
  private static final Duration TIMEOUT = Duration.ofHours(1);

  enum Phase {
    OPERATIONS,
    /** The ticks and status polls of a shard without requests. */
    IDLE,
    /** The same, with one scan of the records added. */
    IDLE_WITH_SCAN,
    /** The same, with that scan in one task for each partition. */
    IDLE_WITH_SLICED_SCAN,
    REPAIR,
    TAKEOVER
  }

  /** The steps of one phase. */
  static final class Work implements Serializable {
    private static final long serialVersionUID = 1;

    /** By innermost method of the product, its most steps in one task. */
    final TreeMap<String, Long> maxStepsByMethod = new TreeMap<>();

    final TreeMap<String, Long> totalStepsByMethod = new TreeMap<>();
    long maxTaskSteps;
    long totalSteps;

    private void addTask(List<StackTraceElement[]> stacks) {
      var stepsByMethod = new HashMap<String, Long>();
      stacks.forEach(
          stack -> stepsByMethod.merge(findMethod(stack), (long) SAMPLING_PERIOD, Long::sum));
      stepsByMethod.forEach(
          (method, stepCount) -> {
            maxStepsByMethod.merge(method, stepCount, Math::max);
            totalStepsByMethod.merge(method, stepCount, Long::sum);
          });
      long taskSteps = (long) SAMPLING_PERIOD * stacks.size();
      maxTaskSteps = Math.max(maxTaskSteps, taskSteps);
      totalSteps += taskSteps;
    }
  }

  private final VirtualScheduler clock = new VirtualScheduler();
  private final MemoryProviders providers = new MemoryProviders(clock);
  private final Membership membership = MemoryProviders.createMembership(7);
  private final SplittableRandom random = new SplittableRandom(1);
  private final EngineEnvironment environment;
  private final int recordCount;
  private ShardReplica shard;
  private long term = 1;
  private int pendingCount;
  private boolean isCounting;

  /** Null between the phases. */
  private Work currentWork;

  private WorkMeter(int recordCount) {
    this.recordCount = recordCount;
    var secureRandom = new SeededSecureRandom(random.split());
    Keyring keyring = Keyring.generate(secureRandom);
    var jobs =
        new LocalJobRunner(
            List.of(
                new StorageEnvironment(
                    0,
                    () -> 1,
                    clock,
                    random.split(),
                    () -> keyring,
                    () -> membership,
                    providers,
                    StorageMetrics.NONE)));
    environment =
        new EngineEnvironment(
            0,
            () -> 1,
            ShardSettings.DEFAULT.withPads(PadFormat.SEED),
            this,
            secureRandom,
            () -> keyring,
            () -> membership,
            (node, request, timeoutNanos, callback) ->
                providers.send(
                    node,
                    request,
                    timeoutNanos,
                    response -> runTask(() -> callback.accept(response))),
            (job, rate, handler, onComplete) ->
                jobs.startJob(
                    job, rate, handler, receipts -> runTask(() -> onComplete.accept(receipts))),
            CacheMemory.createGrowing(0, Long.MAX_VALUE),
            ShardMetrics.NONE,
            StorageMetrics.NONE,
            clock,
            clock);
    shard = new ShardReplica(environment);
    shard.startLeading(this, term);
  }

  /** Takes the number of records and the file for the serialized result. */
  static void main(String[] arguments) throws IOException {
    var work = new WorkMeter(Integer.parseInt(arguments[0])).measurePhases();
    try (var output = new ObjectOutputStream(Files.newOutputStream(Path.of(arguments[1])))) {
      output.writeObject(work);
    }
  }

  private Map<Phase, Work> measurePhases() throws IOException {
    IntStream.range(0, recordCount).forEach(id -> submitOperation(id, true));
    runUntil(() -> pendingCount == 0);
    var work = new EnumMap<Phase, Work>(Phase.class);
    work.put(Phase.OPERATIONS, measureSteps(this::runOperations));

    var checkpoint = new ByteArrayOutputStream();
    shard.captureCheckpoint().writeTo(checkpoint);
    shard.stopLeading();
    shard = new ShardReplica(environment);
    shard.readCheckpoint(new ByteArrayInputStream(checkpoint.toByteArray())).run();
    work.put(Phase.TAKEOVER, measureSteps(this::runTakeover));

    clock.advanceTime(Duration.ofSeconds(15));
    work.put(Phase.IDLE, measureSteps(this::runIdle));
    work.put(Phase.IDLE_WITH_SCAN, measureSteps(this::runIdleWithScan));
    work.put(Phase.IDLE_WITH_SLICED_SCAN, measureSteps(this::runIdleWithSlicedScan));
    work.put(Phase.REPAIR, measureSteps(this::runRepair));
    return work;
  }

  private Work measureSteps(Runnable phase) {
    var result = new Work();
    currentWork = result;
    phase.run();
    currentWork = null;
    return result;
  }

  private void runOperations() {
    for (int count = 0; count < OPERATION_COUNT; count++) {
      submitOperation(random.nextInt(recordCount), random.nextInt(5) == 0);
    }
    runUntil(() -> pendingCount == 0);
  }

  private void runTakeover() {
    execute(() -> shard.startLeading(this, ++term));
    runIdle();
    runOperations();
  }

  private void runIdle() {
    IntStream.range(0, 4).forEach(_ -> pollRepairBacklog());
  }

  private void runIdleWithScan() {
    execute(
        () -> IntStream.range(0, Shard.PARTITION_COUNT).forEach(shard.getDirectory()::listTags));
    runIdle();
  }

  private void runIdleWithSlicedScan() {
    IntStream.range(0, Shard.PARTITION_COUNT)
        .forEach(partition -> execute(() -> shard.getDirectory().listTags(partition)));
    runIdle();
  }

  private void runRepair() {
    providers.getNode(1).restart(false);
    submitOperation(0, false);
    waitUntilBacklog(true);
    waitUntilBacklog(false);
  }

  private void waitUntilBacklog(boolean exists) {
    for (int seconds = 0; pollRepairBacklog() > 0 != exists; seconds++) {
      if (seconds > TIMEOUT.toSeconds()) {
        throw new IllegalStateException("the existence of a repair backlog is not " + exists);
      }
    }
  }

  private int pollRepairBacklog() {
    var status = shard.getStatus();
    clock.advanceTime(Duration.ofSeconds(1));
    return status.join().leader().repairBacklogExtents();
  }

  private void submitOperation(int id, boolean isStore) {
    runUntil(() -> pendingCount < CONCURRENCY);
    pendingCount++;
    var tag = new RecordTag(new SplittableRandom(id).nextLong(), id);
    repeatUntilAnswered(
        isStore
            ? new Operation.Store(
                tag, Precondition.NONE, null, ("r" + id).getBytes(UTF_8), new byte[900])
            : new Operation.Fetch(tag, Precondition.NONE, false));
  }

  private void repeatUntilAnswered(Operation operation) {
    shard.submit(
        operation,
        outcome -> {
          if (outcome instanceof Outcome.Refused) {
            clock.schedule(MILLISECONDS.toNanos(50), () -> repeatUntilAnswered(operation));
          } else {
            pendingCount--;
          }
        },
        clock.nanoTime());
  }

  private void runUntil(BooleanSupplier condition) {
    if (!clock.runUntil(condition, TIMEOUT)) {
      throw new IllegalStateException(pendingCount + " operations have no answer");
    }
  }

  private void runTask(Runnable task) {
    if (currentWork == null || isCounting) {
      task.run();
      return;
    }
    isCounting = true;
    List<StackTraceElement[]> stacks = StepCounter.sampleTask(task, SAMPLING_PERIOD);
    isCounting = false;
    currentWork.addTask(stacks);
  }

  private static String findMethod(StackTraceElement[] stack) {
    return Arrays.stream(stack)
        .filter(frame -> frame.getClassName().matches("com\\.vadelma\\.vault\\.(?!simulation).*"))
        .map(frame -> frame.getClassName().replaceAll(".*\\.", "") + "." + frame.getMethodName())
        .findFirst()
        .orElse("outside the product");
  }

  @Override
  public long nanoTime() {
    return clock.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    clock.schedule(delayNanos, () -> runTask(task));
  }

  @Override
  public void propose(long entryTerm, byte[] entry, Runnable onFailure) {
    ShardReplica proposer = shard;
    schedule(MILLISECONDS.toNanos(2), () -> proposer.applyLogEntry(entryTerm, entry));
  }

  @Override
  public void confirmLeadership(long heartbeatTerm, Runnable onConfirmed) {
    schedule(MILLISECONDS.toNanos(1), onConfirmed);
  }
}
