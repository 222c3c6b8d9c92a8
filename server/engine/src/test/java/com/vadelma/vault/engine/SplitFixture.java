package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.engine.jobs.LocalJobRunner;
import com.vadelma.vault.engine.split.SplitCodec;
import com.vadelma.vault.engine.split.SplitReply;
import com.vadelma.vault.engine.split.SplitRequest;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.CacheMemory;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.StorageMetrics;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.storage.memory.VirtualScheduler;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Shards in virtual time that share one set of providers, each with a Raft log of fixed latency. A
 * record's routing hash is its id.
 */
final class SplitFixture {
  /** Shard 1 gets the odd ids. */
  static final List<Edge> HALVES = List.of(new Edge(0, 1, 1, 2));

  /** Shard 0 splits into three, and its first child then splits into two. */
  static final List<Edge> TWO_GENERATIONS =
      List.of(new Edge(0, 1, 1, 3), new Edge(0, 2, 2, 3), new Edge(1, 3, 4, 6));

  static final MediaType MEDIA_TYPE = MediaType.fromText("application/x-chart");

  private static final Outcome WRONG_SHARD = new Outcome.Refused(RefusalCause.WRONG_SHARD);
  private static final Duration TIMEOUT = Duration.ofSeconds(120);
  private static final long MESSAGE_NANOS = 200_000;
  private static final long JOB_NANOS = 20_100_000;
  private static final int CONCURRENCY = 256;

  final VirtualScheduler scheduler = new VirtualScheduler();
  final MemoryProviders providers = new MemoryProviders(scheduler);
  final Membership membership = MemoryProviders.createMembership(3);
  final List<Replica> shards = new ArrayList<>();

  /** Each record's last acknowledged store. */
  final Map<Integer, Outcome.Found> expectedRecords = new TreeMap<>();

  /** Returns the reply that replaces the child's, or null to deliver the request. */
  Function<SplitRequest.Body, CompletableFuture<byte[]>> interceptor = _ -> null;

  /** Maps the length of a request to a child to its delay. */
  IntToLongFunction requestDelayNanos = _ -> MESSAGE_NANOS;

  private final List<Edge> edges;
  final Keyring keyring = Keyring.generate(createRandom(-1));
  private boolean isSplitStarted;

  record Edge(int parent, Handover handover) {
    Edge(int parent, int child, int residue, int modulus) {
      this(parent, new Handover(child, new HashClass(residue, modulus)));
    }
  }

  SplitFixture(List<Edge> edges) {
    this.edges = edges;
    shards.add(new Replica(0));
    runUntil(() -> getDirectory(0).isCreated());
  }

  private static SecureRandom createRandom(long seed) {
    var source = new SplittableRandom(seed);
    return new SecureRandom() {
      @Override
      public void nextBytes(byte[] bytes) {
        source.nextBytes(bytes);
      }
    };
  }

  /** The one replica of a shard. */
  final class Replica implements ReplicatedLog {
    ShardReplica shard;
    Consumer<Command> proposalListener = _ -> {};

    /** Carries the requests of the shard's thread and of its jobs. */
    StorageTransport transport = providers;

    private final EngineEnvironment environment;
    private final SplitEnvironment splitEnvironment;
    private long term;

    private Replica(int index) {
      StorageTransport currentTransport =
          (node, request, timeoutNanos, callback) ->
              transport.send(node, request, timeoutNanos, callback);
      var worker =
          new StorageEnvironment(
              index,
              shards::size,
              scheduler,
              new SplittableRandom(index),
              () -> keyring,
              () -> membership,
              currentTransport,
              StorageMetrics.NONE);
      environment =
          new EngineEnvironment(
              index,
              shards::size,
              ShardSettings.DEFAULT.withPads(PadFormat.SEED),
              scheduler,
              createRandom(index),
              () -> keyring,
              () -> membership,
              currentTransport,
              fixJobDuration(new LocalJobRunner(List.of(worker))),
              new CacheMemory(0),
              new ShardMetrics() {},
              StorageMetrics.NONE,
              scheduler,
              scheduler);
      splitEnvironment =
          new SplitEnvironment(
              () -> index == 0, () -> listHandovers(index), SplitFixture.this::sendRequest);
      shard = new ShardReplica(environment, splitEnvironment);
      shard.startLeading(this, ++term);
    }

    /** Replaces the replica by one that starts from its checkpoint, with an empty cache. */
    void restartFromCheckpoint() {
      shard.stopLeading();
      var checkpoint = new ByteArrayOutputStream();
      try {
        shard.captureCheckpoint().writeTo(checkpoint);
        shard = new ShardReplica(environment, splitEnvironment);
        shard.readCheckpoint(new ByteArrayInputStream(checkpoint.toByteArray())).run();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      shard.startLeading(this, ++term);
    }

    @Override
    public void propose(long entryTerm, byte[] entry, Runnable onFailure) {
      LogEntryCodec.decodeLogEntry(entry).commands().forEach(proposalListener);
      scheduler.schedule(
          ShardFixture.COMMIT_NANOS,
          () -> {
            if (entryTerm == term) {
              shard.applyLogEntry(entryTerm, entry);
            }
          });
    }

    @Override
    public long getStartTerm() {
      return -1;
    }

    @Override
    public void confirmLeadership(long heartbeatTerm, Runnable onConfirmed) {
      scheduler.schedule(ShardFixture.HEARTBEAT_NANOS, onConfirmed);
    }
  }

  /** Hides that a job's duration varies with the slots that rounds have left unread. */
  private JobRunner fixJobDuration(JobRunner runner) {
    return (specification, _, badSlotHandler, onComplete) -> {
      long endNanos = scheduler.nanoTime() + JOB_NANOS;
      return runner.startJob(
          specification,
          JobRunner.UNLIMITED_RATE,
          badSlotHandler,
          result ->
              scheduler.schedule(endNanos - scheduler.nanoTime(), () -> onComplete.accept(result)));
    };
  }

  private List<Handover> listHandovers(int parent) {
    return edges.stream()
        .filter(edge -> isSplitStarted && edge.parent() == parent)
        .map(Edge::handover)
        .toList();
  }

  private CompletableFuture<byte[]> sendRequest(int child, byte[] request) {
    CompletableFuture<byte[]> replacement =
        interceptor.apply(SplitCodec.decodeRequest(request).body());
    if (replacement != null) {
      return replacement;
    }
    var delivery = new CompletableFuture<byte[]>();
    scheduler.schedule(
        requestDelayNanos.applyAsLong(request.length), () -> delivery.complete(request));
    return delivery.thenCompose(bytes -> shards.get(child).shard.handleSplitRequest(bytes));
  }

  static CompletableFuture<byte[]> createReply(SplitReply.Status status) {
    return CompletableFuture.completedFuture(SplitCodec.encodeReply(SplitReply.of(status)));
  }

  /** Starts the children's replicas, as a planned split does. */
  void planSplit() {
    while (shards.size() <= edges.size()) {
      shards.add(new Replica(shards.size()));
    }
  }

  void startSplit() {
    planSplit();
    isSplitStarted = true;
  }

  /** Returns the state of the handover to {@code child}. */
  Handover.State getState(int child) {
    Edge edge = edges.get(child - 1);
    return getDirectory(edge.parent()).getOwnership().getState(edge.handover());
  }

  boolean isSplitFinished() {
    return IntStream.rangeClosed(1, edges.size())
        .allMatch(child -> getState(child) == Handover.State.FINISHED);
  }

  ShardDirectory getDirectory(int shard) {
    return shards.get(shard).shard.getDirectory();
  }

  ShardStatus fetchStatus(int shard) {
    CompletableFuture<ShardStatus> status = shards.get(shard).shard.getStatus();
    runUntil(status::isDone);
    return status.join();
  }

  void runUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TIMEOUT)).as("the condition in time").isTrue();
  }

  void advanceMillis(long millis) {
    scheduler.advanceTime(Duration.ofMillis(millis));
  }

  /** Returns the shards that own {@code tag} at some time, each parent before its child. */
  List<Integer> listOwners(RecordTag tag) {
    var owners = new ArrayList<>(List.of(0));
    edges.stream()
        .filter(edge -> isSplitStarted && edge.handover().hashClass().containsTag(tag))
        .forEach(edge -> owners.add(edge.handover().child()));
    return owners;
  }

  /** Tries the owners in turn like a gateway, also during a cutover, and records the writes. */
  void submit(Operation operation, Consumer<Outcome> callback) {
    submit(operation, 0, callback);
  }

  private void submit(Operation operation, int attemptIndex, Consumer<Outcome> callback) {
    List<Integer> owners = listOwners(operation.tag());
    Shard shard = shards.get(owners.get(attemptIndex % owners.size())).shard;
    shard.submit(
        operation,
        outcome -> {
          if (outcome.equals(WRONG_SHARD)) {
            scheduler.schedule(5_000_000, () -> submit(operation, attemptIndex + 1, callback));
          } else {
            recordWrite(operation, outcome);
            callback.accept(outcome);
          }
        },
        scheduler.nanoTime());
  }

  private void recordWrite(Operation operation, Outcome outcome) {
    int id = operation.tag().low();
    if (outcome instanceof Outcome.Stored stored && !stored.effect().repeated()) {
      var store = (Operation.Store) operation;
      expectedRecords.put(
          id,
          new Outcome.Found(
              stored.version(), store.id(), store.body(), store.mediaType(), store.indexKeys()));
    } else if (outcome instanceof Outcome.Deleted deleted && !deleted.effect().repeated()) {
      expectedRecords.remove(id);
    }
  }

  Outcome execute(Operation operation) {
    return executeAll(List.of(operation)).getFirst();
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

  /** The body and the idempotency key derive from {@code id} and {@code serial}. */
  static Operation.Store createStore(int id, int serial, int bodyBytes) {
    long seed = (long) serial << Integer.SIZE | id;
    return new Operation.Store(
        computeTag(id),
        Precondition.NONE,
        new IdempotencyKey(new SplittableRandom(seed).nextLong(), id, 0),
        "record-%08d".formatted(id).getBytes(UTF_8),
        ShardFixture.generateBody(seed, bodyBytes),
        MEDIA_TYPE);
  }

  /** Stores the ids below {@code count}, with serial 0. */
  void storeRecords(int count, IntUnaryOperator computeBodyBytes) {
    List<Operation.Store> stores =
        IntStream.range(0, count)
            .mapToObj(id -> createStore(id, 0, computeBodyBytes.applyAsInt(id)))
            .toList();
    assertThat(executeAll(stores)).hasOnlyElementsOfType(Outcome.Stored.class);
  }

  /** Fetches the ids below {@code count}, and compares each with its last acknowledged write. */
  void checkRecords(int count) {
    List<Outcome> outcomes =
        executeAll(IntStream.range(0, count).mapToObj(id -> createFetch(id)).toList());
    for (int id = 0; id < count; id++) {
      checkRecord(id, outcomes.get(id));
    }
  }

  void checkRecord(int id, Outcome outcome) {
    assertThat(describeOutcome(outcome))
        .as("record %d", id)
        .isEqualTo(
            describeOutcome(
                expectedRecords.containsKey(id)
                    ? expectedRecords.get(id)
                    : new Outcome.NotFound()));
  }

  private static String describeOutcome(Outcome outcome) {
    return outcome
            instanceof Outcome.Found(long version, byte[] id, byte[] body, MediaType type, var keys)
        ? "%d %s %d %s %s"
            .formatted(
                version,
                new String(id, UTF_8),
                Arrays.hashCode(body),
                type.getText(),
                keys.getKeys())
        : outcome.toString();
  }

  List<RecordTag> listStoredTags(int shard) {
    return IntStream.range(0, Shard.PARTITION_COUNT)
        .mapToObj(getDirectory(shard)::listTags)
        .flatMap(List::stream)
        .toList();
  }

  /** Checks that each shard stores exactly the records that it finally owns. */
  void checkPlacement() {
    for (int shard = 0; shard < shards.size(); shard++) {
      int owner = shard;
      assertThat(listStoredTags(shard).stream().map(RecordTag::low).sorted().toList())
          .as("the ids in shard %d", shard)
          .isEqualTo(
              expectedRecords.keySet().stream()
                  .filter(id -> listOwners(computeTag(id)).getLast() == owner)
                  .toList());
    }
  }
}
