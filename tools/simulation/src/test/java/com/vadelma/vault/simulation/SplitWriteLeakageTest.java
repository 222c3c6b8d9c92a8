package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.shard.split.SplitCodec;
import com.vadelma.vault.shard.split.SplitReply;
import com.vadelma.vault.shard.split.SplitRequest;
import com.vadelma.vault.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The providers guess that a request's record moves if the child has more traffic than usual just
 * after it. One of them withholds a few shares, and the transport rejects placeholders. That keeps
 * the split in its copy phase without copy traffic.
 */
class SplitWriteLeakageTest {
  private static final String MEASURE = "advantage of a guess from the child's ";
  private static final int WITHHELD_SHARE_COUNT = 8;
  private static final int SAMPLE_COUNT = 120;
  private static final int LARGE_BODY_BYTES = 3000;

  private final SimulatedCluster root = new SimulatedCluster(1, _ -> createScenario());
  private final RecordLocator locator = new RecordLocator(root.getKeyring());
  private final RequestRecorder parentRecorder = new RequestRecorder();
  private final RequestRecorder childRecorder = new RequestRecorder();
  private final Set<Label> withheldLabels = new HashSet<>();
  private final List<Sample> fetches = new ArrayList<>();
  private SplitCluster cluster;

  /** What the child sent after one operation on the parent. */
  private record Sample(Operation operation, int requestCount, int logShareCount) {}

  /** Without {@code allowsCover}, the parent treats the child like one of release 0.3.0. */
  private record StalledTransport(SplitEnvironment.Transport delegate, boolean allowsCover)
      implements SplitEnvironment.Transport {
    @Override
    public CompletableFuture<byte[]> sendRequest(int child, byte[] request) {
      return SplitCodec.decodeRequest(request).body() instanceof SplitRequest.PutPlaceholder
          ? CompletableFuture.completedFuture(
              SplitCodec.encodeReply(SplitReply.of(SplitReply.Status.FAILED)))
          : delegate.sendRequest(child, request);
    }

    @Override
    public boolean allowsPlaceholders() {
      return allowsCover;
    }
  }

  @Test
  void childTrafficShowsNeitherMovingRecordsNorMisses() {
    startSplit(true);
    listAttacks().forEach(Runnable::run);
    assertAtChance(fetches, this::isMoving);
  }

  @Test
  void eachAttackSucceedsWithoutCover() {
    startSplit(false);
    for (Runnable attack : listAttacks()) {
      assertThatThrownBy(attack::run).hasMessageContaining(MEASURE);
    }
  }

  /** Each request to the child takes 1 s, and two thirds of the 2,400 stores do not move. */
  @Test
  @ExpectedFailure(issue = "N-cover-during-backlog", message = "cover during the backlog")
  void coverContinuesWhileChangesHaveABacklog() {
    var bodies = new ArrayList<SplitRequest.Body>();
    var isSlow = new AtomicBoolean();
    startSplit(
        transport ->
            new StalledTransport(
                (child, request) -> {
                  bodies.add(SplitCodec.decodeRequest(request).body());
                  var delay = new CompletableFuture<Void>();
                  root.events.schedule(
                      isSlow.get() ? SECONDS.toNanos(1) : 0, () -> delay.complete(null));
                  return delay.thenCompose(_ -> transport.sendRequest(child, request));
                },
                true));
    isSlow.set(true);
    for (int index = 0; index < 2400; index++) {
      root.drawLeader().submitOperation(createStore(index, 8), _ -> {});
      root.events.runFor(MILLISECONDS.toNanos(1) / 4);
    }
    assertThat(bodies)
        .as("cover before the backlog")
        .anyMatch(SplitRequest.PutCover.class::isInstance);
    root.events.runFor(MILLISECONDS.toNanos(300));
    bodies.clear();

    root.events.runFor(SECONDS.toNanos(1));

    assertThat(bodies).as("copies of changes").anyMatch(SplitRequest.PutRecord.class::isInstance);
    assertThat(bodies.stream().filter(SplitRequest.PutCover.class::isInstance).count())
        .as("cover during the backlog")
        .isPositive();
  }

  private void startSplit(boolean allowsCover) {
    startSplit(transport -> new StalledTransport(transport, allowsCover));
  }

  private void startSplit(UnaryOperator<SplitEnvironment.Transport> decorator) {
    parentRecorder.attachTo(root);
    cluster = new SplitCluster(root, decorator);
    childRecorder.attachTo(cluster.shards.get(1));
    var clients = new SimulatedClients(root, new HistoryRecorder(1, root.events::getNowNanos), "r");
    assertThat(clients.storeAllRecords(SECONDS.toNanos(60))).isTrue();
    parentRecorder.responseFilter = this::withholdShares;
    cluster.startSplit();
    root.events.runFor(SECONDS.toNanos(10));
  }

  /** Runs the workload. Each result throws if its attack does better than chance. */
  private List<Runnable> listAttacks() {
    List<Sample> smallStores = runOperations(index -> createStore(index, 8));
    List<Sample> misses = runMisses();
    List<Sample> largeStores = runOperations(index -> createStore(index, LARGE_BODY_BYTES));
    List<Sample> deletes =
        runOperations(
            index ->
                new Operation.Delete(computeTag("new" + index), Precondition.NONE, createKey()));
    var storesAndMisses = new ArrayList<>(misses);
    smallStores.stream().filter(this::isMoving).forEach(storesAndMisses::add);
    assertThat(cluster.countCommittedSteps()).as("steps after the copy phase").isZero();
    return List.of(
        () -> assertAtChance(smallStores, this::isMoving),
        () -> assertAtChance(largeStores, this::isMoving),
        () -> assertAtChance(deletes, this::isMoving),
        () -> assertAtChance(storesAndMisses, misses::contains));
  }

  private static void assertAtChance(List<Sample> samples, Predicate<Sample> truth) {
    assertThresholdAtChance(samples, Sample::logShareCount, 1, truth, "log puts");
    assertMedianAtChance(samples, Sample::logShareCount, truth, "log shares");
    assertMedianAtChance(samples, Sample::requestCount, truth, "requests");
  }

  /** Many samples equal the median, so it tries them on both sides of the threshold. */
  private static void assertMedianAtChance(
      List<Sample> samples, ToIntFunction<Sample> measure, Predicate<Sample> truth, String name) {
    int median = samples.stream().mapToInt(measure).sorted().toArray()[samples.size() / 2];
    assertThresholdAtChance(samples, measure, median, truth, name);
    assertThresholdAtChance(samples, measure, median + 1, truth, name);
  }

  private static void assertThresholdAtChance(
      List<Sample> samples,
      ToIntFunction<Sample> measure,
      int threshold,
      Predicate<Sample> truth,
      String name) {
    var guesses = new BinaryGuesses();
    samples.forEach(
        sample -> guesses.addGuess(measure.applyAsInt(sample) >= threshold, truth.test(sample)));
    guesses.assertAtChance(MEASURE + name);
  }

  private boolean isMoving(Sample sample) {
    return cluster.listOwners(sample.operation().tag()).contains(cluster.shards.get(1));
  }

  private RecordTag computeTag(String id) {
    return locator.computeTag(id.getBytes(UTF_8));
  }

  private IdempotencyKey createKey() {
    return new IdempotencyKey(root.random.nextLong(), 0, 0);
  }

  private Operation createStore(int index, int bodyBytes) {
    byte[] id = ("new" + index).getBytes(UTF_8);
    return new Operation.Store(
        locator.computeTag(id), Precondition.NONE, createKey(), id, new byte[bodyBytes]);
  }

  private Operation createFetch(String id) {
    return new Operation.Fetch(computeTag(id), Precondition.NONE, false);
  }

  private List<Sample> runOperations(IntFunction<Operation> createOperation) {
    return IntStream.range(0, SAMPLE_COUNT)
        .mapToObj(createOperation)
        .map(this::runOperation)
        .toList();
  }

  /** Returns the fetches that read a page. */
  private List<Sample> runMisses() {
    var misses = new ArrayList<Sample>();
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      int labelCount = parentRecorder.realReadLabels.size();
      Sample sample = runOperation(createFetch("new" + index));
      fetches.add(sample);
      if (parentRecorder.realReadLabels.size() > labelCount) {
        misses.add(sample);
      }
    }
    return misses;
  }

  private Sample runOperation(Operation operation) {
    childRecorder.clearEntries();
    var outcomes = new ArrayList<Outcome>();
    root.drawLeader().submitOperation(operation, outcomes::add);
    root.events.runFor(MILLISECONDS.toNanos(200));
    assertThat(outcomes)
        .singleElement()
        .isInstanceOfAny(Outcome.Stored.class, Outcome.Found.class, Outcome.Deleted.class);
    int logShareCount = 0;
    for (RequestRecorder.Entry entry : childRecorder.entries) {
      if (entry.request() instanceof Request.Put put && put.stream() == Request.Put.Stream.LOG) {
        logShareCount += put.labels().size();
      }
    }
    return new Sample(operation, childRecorder.entries.size(), logShareCount);
  }

  private void withholdShares(
      RequestRecorder.Entry entry, Response response, Consumer<Response> callback) {
    if (entry.node().provider() == 0
        && entry.request() instanceof Request.Get get
        && response instanceof Response.Shares reply) {
      for (Label label : get.labels()) {
        if (withheldLabels.size() < WITHHELD_SHARE_COUNT || withheldLabels.contains(label)) {
          withheldLabels.add(label);
          reply.shares().set(get.labels().indexOf(label), null);
        }
      }
    }
    callback.accept(response);
  }

  private static Scenario createScenario() {
    var settings = new ShardSettings(512, 2, 6000, 86_400, 60, 64, 16);
    return new Scenario(
        Scenario.Kind.SURVIVABLE_FAULTS, settings, 3, 3, 600, 12, 0, MILLISECONDS.toNanos(3), 0);
  }
}
