package com.vadelma.vault.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.engine.jobs.JobSpecification;
import com.vadelma.vault.engine.jobs.LocalJobRunner;
import com.vadelma.vault.shard.api.CacheMemory;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.storage.ReadThread;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.StorageMetrics;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.storage.memory.VirtualScheduler;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** One shard in virtual time, with providers in memory and a Raft log of fixed latency. */
final class ShardFixture {
  static final long COMMIT_NANOS = 2_000_000;
  static final long HEARTBEAT_NANOS = 300_000;
  private static final long JOB_NANOS = 20_100_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int CONCURRENCY = 256;

  final VirtualScheduler scheduler = new VirtualScheduler();
  final MemoryProviders providers = new MemoryProviders(scheduler);
  final Map<ShardMetrics.Counter, Long> counts = new EnumMap<>(ShardMetrics.Counter.class);

  /** The body of each record's last acknowledged store. */
  final Map<Integer, byte[]> expectedBodies = new HashMap<>();

  /** By refill thread. */
  final int[] refillRequestCounts = new int[4];

  Keyring keyring;
  Membership membership;
  ShardReplica shard;
  Consumer<Command> proposalListener = _ -> {};
  IntConsumer entrySizeListener = _ -> {};
  BiConsumer<Long, byte[]> commitListener = (_, _) -> {};
  boolean commitsEntries = true;
  long commitNanos = COMMIT_NANOS;
  long jobNanos = JOB_NANOS;
  long startTerm = -1;
  int shardCount = 1;
  int badShareCount;
  boolean answersHeartbeats = true;

  /** Runs all later jobs. */
  JobRunner jobRunner;

  private final EngineEnvironment environment;
  private long term;

  ShardFixture(PadFormat padFormat) {
    this(ShardSettings.DEFAULT.withPads(padFormat), 6, 1);
  }

  /** The cache has its least size. All keys and seeds derive from {@code secretSeed}. */
  ShardFixture(ShardSettings settings, int nodesPerProvider, long secretSeed) {
    SecureRandom random = createRandom(secretSeed);
    keyring = Keyring.generate(random);
    membership = MemoryProviders.createMembership(nodesPerProvider);
    var worker =
        new StorageEnvironment(
            0,
            () -> 1,
            scheduler,
            new SplittableRandom(secretSeed),
            () -> keyring,
            () -> membership,
            providers,
            StorageMetrics.NONE);
    jobRunner = new FixedDurationRunner(new LocalJobRunner(List.of(worker)));
    environment =
        new EngineEnvironment(
            0,
            () -> shardCount,
            settings,
            scheduler,
            random,
            () -> keyring,
            () -> membership,
            providers,
            (job, rate, handler, onComplete) -> jobRunner.startJob(job, rate, handler, onComplete),
            new CacheMemory(0),
            new ShardMetrics() {
              @Override
              public void addCount(Counter counter, long amount) {
                counts.merge(counter, amount, Long::sum);
              }
            },
            new StorageMetrics() {
              @Override
              public void recordBadShare(String nodeName) {
                badShareCount++;
              }
            },
            scheduler,
            scheduler,
            new ReadThread(scheduler, providers),
            IntStream.range(0, refillRequestCounts.length)
                .mapToObj(this::createRefillThread)
                .toList());
    shard = new ShardReplica(environment);
    startLeading();
    runUntil(() -> shard.getDirectory().isCreated());
  }

  private ReadThread createRefillThread(int index) {
    return new ReadThread(
        scheduler,
        (node, request, timeoutNanos, callback) -> {
          refillRequestCounts[index]++;
          providers.send(node, request, timeoutNanos, callback);
        });
  }

  private static SecureRandom createRandom(long seed) {
    try {
      SecureRandom random = SecureRandom.getInstance("SHA1PRNG");
      random.setSeed(Long.toString(seed).getBytes(UTF_8));
      return random;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private void startLeading() {
    shard.startLeading(new FixedLatencyLog(), ++term);
  }

  /** Replaces the replica by one that starts from its checkpoint, with an empty cache. */
  void restartFromCheckpoint() {
    restoreCheckpoint(captureCheckpoint());
  }

  byte[] captureCheckpoint() {
    var output = new ByteArrayOutputStream();
    try {
      shard.captureCheckpoint().writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  void restoreCheckpoint(byte[] checkpoint) {
    changeLeader(createReplica(checkpoint));
  }

  ShardReplica createReplica(byte[] checkpoint) {
    var replica = new ShardReplica(environment);
    try {
      replica.readCheckpoint(new ByteArrayInputStream(checkpoint)).run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return replica;
  }

  /** Starts a new term on {@code replica}, which may be the present one. */
  void changeLeader(ShardReplica replica) {
    shard.stopLeading();
    shard = replica;
    startLeading();
  }

  ShardStatus getStatus() {
    var status = shard.getStatus();
    runUntil(status::isDone);
    return status.join();
  }

  long getCount(ShardMetrics.Counter counter) {
    return counts.getOrDefault(counter, 0L);
  }

  void runUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TIMEOUT)).as("the condition in time").isTrue();
  }

  static RecordTag computeTag(int id) {
    return new RecordTag(new SplittableRandom(id).nextLong(), id);
  }

  static Operation.Store createStore(int id, byte[] body) {
    return createStore(id, body, Precondition.NONE);
  }

  static Operation.Store createStore(int id, byte[] body, Precondition precondition) {
    return new Operation.Store(computeTag(id), precondition, null, formatId(id), body);
  }

  static byte[] formatId(int id) {
    return ("record-" + id).getBytes(UTF_8);
  }

  static Operation.Fetch createFetch(int id) {
    return new Operation.Fetch(computeTag(id), Precondition.NONE, false);
  }

  static byte[] generateBody(long seed, int length) {
    byte[] body = new byte[length];
    new SplittableRandom(seed).nextBytes(body);
    return body;
  }

  void submit(Operation operation, Consumer<Outcome> callback) {
    shard.submit(operation, callback, scheduler.nanoTime());
  }

  /** Returns a list that gets the outcome. */
  List<Outcome> submit(Operation operation) {
    var outcomes = new ArrayList<Outcome>();
    submit(operation, outcomes::add);
    return outcomes;
  }

  Outcome execute(Operation operation) {
    List<Outcome> outcomes = submit(operation);
    runUntil(() -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  /** Returns the outcomes of {@code operations}, of which a bounded number runs at a time. */
  List<Outcome> executeAll(List<? extends Operation> operations) {
    var outcomes = new Outcome[operations.size()];
    int[] answeredCount = {0};
    for (int index = 0; index < outcomes.length; index++) {
      int position = index;
      runUntil(() -> position - answeredCount[0] < CONCURRENCY);
      submit(
          operations.get(index),
          outcome -> {
            outcomes[position] = outcome;
            answeredCount[0]++;
          });
    }
    runUntil(() -> answeredCount[0] == outcomes.length);
    return List.of(outcomes);
  }

  /** Stores the records from {@code firstId} on, with bodies of up to 4,000 bytes. */
  void storeRecords(int firstId, int count, long seed) {
    var random = new SplittableRandom(seed);
    var stores = new ArrayList<Operation>();
    for (int id = firstId; id < firstId + count; id++) {
      byte[] body = generateBody(random.nextLong(), random.nextInt(4000));
      expectedBodies.put(id, body);
      stores.add(createStore(id, body));
    }
    assertThat(executeAll(stores)).hasOnlyElementsOfType(Outcome.Stored.class);
  }

  /** Fetches every record, and compares it with its last acknowledged store. */
  void checkAllRecords() {
    List<Integer> ids = List.copyOf(expectedBodies.keySet());
    List<Outcome> outcomes = executeAll(ids.stream().map(ShardFixture::createFetch).toList());
    for (int index = 0; index < ids.size(); index++) {
      checkBody(outcomes.get(index), expectedBodies.get(ids.get(index)));
    }
  }

  static void checkBody(Outcome outcome, byte[] expectedBody) {
    assertThat(outcome).isInstanceOf(Outcome.Found.class);
    assertThat(Arrays.mismatch(((Outcome.Found) outcome).body(), expectedBody))
        .as("the first differing offset of the body")
        .isEqualTo(-1);
  }

  /** Hides that a job's duration varies with the slots that rounds have left unread. */
  private final class FixedDurationRunner implements JobRunner {
    private final JobRunner runner;

    FixedDurationRunner(JobRunner runner) {
      this.runner = runner;
    }

    @Override
    public RunningJob startJob(
        JobSpecification specification,
        double bytesPerSecond,
        BadSlotHandler badSlotHandler,
        Consumer<List<WriteReceipt>> onComplete) {
      long endNanos = scheduler.nanoTime() + jobNanos;
      return runner.startJob(
          specification,
          UNLIMITED_RATE,
          badSlotHandler,
          result ->
              scheduler.schedule(endNanos - scheduler.nanoTime(), () -> onComplete.accept(result)));
    }
  }

  /** Loses the entries that are uncommitted when the replica is replaced. */
  private final class FixedLatencyLog implements ReplicatedLog {
    @Override
    public void propose(long entryTerm, byte[] entry, Runnable onFailure) {
      LogEntryCodec.decodeLogEntry(entry).commands().forEach(proposalListener);
      entrySizeListener.accept(entry.length);
      scheduler.schedule(
          commitNanos,
          () -> {
            if (entryTerm == term && commitsEntries) {
              shard.applyLogEntry(entryTerm, entry);
              commitListener.accept(entryTerm, entry);
            }
          });
    }

    @Override
    public long getStartTerm() {
      return startTerm;
    }

    @Override
    public void confirmLeadership(long heartbeatTerm, Runnable onConfirmed) {
      if (answersHeartbeats) {
        scheduler.schedule(HEARTBEAT_NANOS, onConfirmed);
      }
    }
  }
}
