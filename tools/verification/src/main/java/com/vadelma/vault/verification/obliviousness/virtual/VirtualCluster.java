package com.vadelma.vault.verification.obliviousness.virtual;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.EngineEnvironment;
import com.vadelma.vault.engine.ShardReplica;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.engine.jobs.JobSpecification;
import com.vadelma.vault.engine.jobs.LocalJobRunner;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.CacheMemory;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.storage.ReadThread;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.StorageMetrics;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.storage.memory.VirtualScheduler;
import com.vadelma.vault.verification.obliviousness.Check;
import com.vadelma.vault.verification.obliviousness.Finding;
import com.vadelma.vault.verification.obliviousness.Run;
import com.vadelma.vault.verification.obliviousness.defects.DefectHooks;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One production shard in virtual time, with providers in memory and a log of fixed latency. */
final class VirtualCluster {
  private static final long COMMIT_NANOS = 2_000_000;
  private static final long HEARTBEAT_NANOS = 300_000;
  private static final long FIXED_JOB_NANOS = 30_100_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_PENDING_OPERATIONS = 1024;

  /** How jobs run. */
  enum JobMode {
    /** As in a gateway. */
    PACED,
    /** Hides that a job's duration varies with its unread slots, which its provider knows. */
    FIXED_DURATION,
    /** See {@link OmittedPayloads}. */
    WITHOUT_PAYLOADS
  }

  /** Sees what the shard sends and commits. */
  interface Observer {
    default void onRequest(StorageMember node, Request request, boolean isFromJob) {}

    default void onJobStarted() {}

    /** Precedes the application of {@code entry}, during which its round sends its gets. */
    default void beforeEntry(LogEntry entry) {}

    default void afterEntry(LogEntry entry) {}
  }

  final VirtualScheduler scheduler = new VirtualScheduler();
  final List<Observer> observers = new ArrayList<>();

  final SlotLabels labels;

  /** Carries the leader's requests, but not those of jobs. */
  StorageTransport leaderTransport;

  long roundCount;
  long missedBlockCount;
  private final JobMode jobMode;
  private final EngineEnvironment environment;
  private ShardReplica shard;
  private long term;
  private int pendingCount;
  private long answerCount;
  private long refusalCount;

  /** All keys and seeds derive from {@code secretSeed}. */
  VirtualCluster(Run run, int nodesPerProvider, JobMode jobMode, long secretSeed) {
    this.jobMode = jobMode;
    if (run.defect() != null) {
      DefectHooks.activateDefect(run.defect());
    }
    SecureRandom random = createRandom(secretSeed);
    Keyring keyring = Keyring.generate(random);
    labels = new SlotLabels(keyring);
    Membership membership = MemoryProviders.createMembership(nodesPerProvider);
    var providers = new MemoryProviders(scheduler);
    StorageTransport jobTransport =
        (node, request, timeoutNanos, callback) -> {
          observers.forEach(observer -> observer.onRequest(node, request, true));
          providers.send(node, request, timeoutNanos, callback);
        };
    JobRunner runner =
        new LocalJobRunner(
            List.of(
                new StorageEnvironment(
                    0,
                    () -> 1,
                    scheduler,
                    new SplittableRandom(secretSeed),
                    () -> keyring,
                    () -> membership,
                    jobTransport,
                    StorageMetrics.NONE)));
    leaderTransport = providers;
    if (jobMode == JobMode.WITHOUT_PAYLOADS) {
      var omitted = new OmittedPayloads(scheduler, keyring, providers, this::getDirectory);
      leaderTransport = omitted;
      runner = omitted;
    }
    environment =
        new EngineEnvironment(
            0,
            () -> 1,
            run.settings(),
            scheduler,
            random,
            () -> keyring,
            () -> membership,
            this::sendLeaderRequest,
            new ObservedRunner(runner),
            // As at a gateway, the cache has 5% of the bodies' bytes.
            CacheMemory.createGrowing(0, Long.MAX_VALUE),
            ShardMetrics.NONE,
            StorageMetrics.NONE,
            scheduler,
            scheduler,
            new ReadThread(new InlineScheduler(), this::sendLeaderRequest),
            List.of(new ReadThread(new InlineScheduler(), this::sendLeaderRequest)));
    shard = new ShardReplica(environment);
    shard.startLeading(new FixedLatencyLog(), ++term);
  }

  private static SecureRandom createRandom(long seed) {
    try {
      SecureRandom random = SecureRandom.getInstance("SHA1PRNG");
      random.setSeed(Long.toString(seed).getBytes(StandardCharsets.UTF_8));
      return random;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks SHA1PRNG", e);
    }
  }

  private void sendLeaderRequest(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    observers.forEach(observer -> observer.onRequest(node, request, false));
    leaderTransport.send(node, request, timeoutNanos, callback);
  }

  /** Sends a round's gets while its log entry is applied, so that observers can attribute them. */
  private final class InlineScheduler implements Scheduler {
    @Override
    public long nanoTime() {
      return scheduler.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      scheduler.schedule(delayNanos, task);
    }
  }

  /** Reports each job's start, and gives it a fixed duration in that mode. */
  private final class ObservedRunner implements JobRunner {
    private final JobRunner runner;

    ObservedRunner(JobRunner runner) {
      this.runner = runner;
    }

    @Override
    public RunningJob startJob(
        JobSpecification job,
        double bytesPerSecond,
        BadSlotHandler badSlotHandler,
        Consumer<@Nullable List<WriteReceipt>> onComplete) {
      observers.forEach(Observer::onJobStarted);
      if (jobMode != JobMode.FIXED_DURATION) {
        return runner.startJob(job, bytesPerSecond, badSlotHandler, onComplete);
      }
      long endNanos = scheduler.nanoTime() + FIXED_JOB_NANOS;
      Consumer<@Nullable List<WriteReceipt>> onEnded =
          receipts ->
              scheduler.schedule(
                  endNanos - scheduler.nanoTime(), () -> onComplete.accept(receipts));
      return new UnpacedJob(runner.startJob(job, UNLIMITED_RATE, badSlotHandler, onEnded)::cancel);
    }
  }

  /** A job that ignores the rates of the leader. */
  record UnpacedJob(Runnable onCancel) implements JobRunner.RunningJob {
    @Override
    public void setBytesPerSecond(double bytesPerSecond) {}

    @Override
    public void cancel() {
      onCancel.run();
    }
  }

  ShardDirectory getDirectory() {
    return shard.getDirectory();
  }

  int getClosingProvider() {
    return getDirectory().getProviderOfTier(0);
  }

  /** Replaces the leader by a replica that starts from its checkpoint, with an empty cache. */
  void replaceLeader() {
    var checkpoint = new ByteArrayOutputStream();
    var replica = new ShardReplica(environment);
    try {
      shard.captureCheckpoint().writeTo(checkpoint);
      replica.readCheckpoint(new ByteArrayInputStream(checkpoint.toByteArray())).run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    shard.stopLeading();
    shard = replica;
    shard.startLeading(new FixedLatencyLog(), ++term);
  }

  static RecordTag computeTag(int record) {
    return new RecordTag(new SplittableRandom(record).nextLong(), record);
  }

  /** Stores the records below {@code recordCount} in ascending order, and waits for the answers. */
  void loadRecords(int recordCount, IntUnaryOperator getBodyBytes) {
    runUntil(getDirectory()::isCreated);
    for (int record = 0; record < recordCount; record++) {
      waitForCapacity();
      storeRecord(record, getBodyBytes.applyAsInt(record));
    }
    runUntil(() -> pendingCount == 0);
    if (getDirectory().getRecordCount() != recordCount) {
      throw new IllegalStateException(
          "the shard stored "
              + getDirectory().getRecordCount()
              + " of "
              + recordCount
              + " records");
    }
  }

  /** Pauses the clients while many operations wait, so that no rate causes refusals. */
  void waitForCapacity() {
    runUntil(() -> pendingCount < MAX_PENDING_OPERATIONS);
  }

  void storeRecord(int record, int bodyBytes) {
    byte[] id = HexFormat.of().toHexDigits(record).getBytes(StandardCharsets.US_ASCII);
    submitOperation(
        new Operation.Store(computeTag(record), Precondition.NONE, null, id, new byte[bodyBytes]));
  }

  void fetchRecord(int record) {
    submitOperation(new Operation.Fetch(computeTag(record), Precondition.NONE, false));
  }

  private void submitOperation(Operation operation) {
    pendingCount++;
    shard.submit(
        operation,
        outcome -> {
          pendingCount--;
          answerCount++;
          if (outcome instanceof Outcome.Refused refused
              && refused.cause() != Outcome.RefusalCause.PAGE_UNREADABLE) {
            refusalCount++;
          }
        },
        scheduler.nanoTime());
  }

  void runUntil(BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, TIMEOUT)) {
      throw new IllegalStateException("the shard made no progress within " + TIMEOUT);
    }
  }

  /** A shard that refuses its requests would pass every other check. */
  Finding checkService() {
    var violations = new ArrayList<String>();
    if (getDirectory().getOverflowCount() > 0) {
      violations.add(getDirectory().getOverflowCount() + " overflows");
    }
    if (refusalCount > answerCount / 100) {
      violations.add(refusalCount + " of " + answerCount + " operations were refused");
    }
    String unit =
        "operations, %d rounds, %d steps, %d blocks"
            .formatted(roundCount, getDirectory().getStepCount(), getDirectory().getBlockCount());
    return Finding.ofExactCheck(Check.NO_OVERFLOW, "", answerCount, unit, violations);
  }

  /** Loses the entries that are uncommitted when the leader is replaced. */
  private final class FixedLatencyLog implements ReplicatedLog {
    @Override
    public void propose(long entryTerm, byte[] bytes, Runnable onFailure) {
      scheduler.schedule(
          COMMIT_NANOS,
          () -> {
            if (entryTerm == term) {
              LogEntry entry = LogEntryCodec.decodeLogEntry(bytes);
              observers.forEach(observer -> observer.beforeEntry(entry));
              shard.applyLogEntry(entryTerm, bytes);
              Command.Round round = findRound(entry);
              if (round != null) {
                roundCount++;
                missedBlockCount += round.blocks().length;
              }
              observers.forEach(observer -> observer.afterEntry(entry));
            }
          });
    }

    @Override
    public void confirmLeadership(long heartbeatTerm, Runnable onConfirmed) {
      scheduler.schedule(HEARTBEAT_NANOS, onConfirmed);
    }
  }

  /** Returns the last round of {@code entry}. With a fixed commit latency, it is the only one. */
  static Command.@Nullable Round findRound(LogEntry entry) {
    for (Command command : entry.commands().reversed()) {
      if (command instanceof Command.Round round) {
        return round;
      }
    }
    return null;
  }
}
