package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.storage.memory.MemoryNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A shard whose records exceed its cache, with clients that send the hospital mix in an open loop
 * and do not retry. Its closing provider is 0, and node ids count from 1, by provider.
 */
final class LoadedShard {
  static final int RECORD_COUNT = 3000;
  private static final int HOT_RECORD_COUNT = 60;
  private static final int OPERATIONS_PER_SECOND = 3300;
  private static final double HOT_FRACTION = 0.8;
  private static final double FETCH_FRACTION = 0.8;
  private static final int MAX_BODY_BYTES = 4000;

  final ShardFixture fixture;
  double deleteFraction = 0.002;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Answer> answers = new ArrayList<>();
  private int pendingCount;

  record Answer(Operation operation, Outcome outcome, double latencyMillis) {
    boolean isFailure() {
      return outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown;
    }

    boolean isStore() {
      return operation instanceof Operation.Store;
    }
  }

  LoadedShard(int nodesPerProvider) {
    var settings = ShardSettings.DEFAULT.withPads(PadFormat.SEED);
    fixture = new ShardFixture(settings, nodesPerProvider, 1);
    fixture.storeRecords(0, RECORD_COUNT, 1);
  }

  void advanceSeconds(long seconds) {
    fixture.scheduler.advanceTime(Duration.ofSeconds(seconds));
  }

  void runLoad(long millis) {
    long endNanos = fixture.scheduler.nanoTime() + MILLISECONDS.toNanos(millis);
    while (fixture.scheduler.nanoTime() < endNanos) {
      long gapNanos =
          (long) (random.nextExponential() * SECONDS.toNanos(1) / OPERATIONS_PER_SECOND);
      fixture.scheduler.advanceTime(Duration.ofNanos(gapNanos));
      submitOperation(drawOperation());
    }
  }

  private Operation drawOperation() {
    int id = random.nextInt(random.nextDouble() < HOT_FRACTION ? HOT_RECORD_COUNT : RECORD_COUNT);
    double draw = random.nextDouble() - FETCH_FRACTION;
    if (draw < 0) {
      return createFetch(id);
    }
    fixture.expectedBodies.remove(id);
    return draw < deleteFraction
        ? BackupFixture.createDelete(id)
        : createStore(id, new byte[random.nextInt(MAX_BODY_BYTES)]);
  }

  void submitOperation(Operation operation) {
    long startNanos = fixture.scheduler.nanoTime();
    pendingCount++;
    fixture.submit(
        operation,
        outcome -> {
          pendingCount--;
          double latencyMillis = (fixture.scheduler.nanoTime() - startNanos) / 1e6;
          answers.add(new Answer(operation, outcome, latencyMillis));
        });
  }

  /** Waits for the pending operations, and returns the answers since the previous call. */
  List<Answer> takeAnswers() {
    fixture.runUntil(() -> pendingCount == 0);
    List<Answer> taken = List.copyOf(answers);
    answers.clear();
    return taken;
  }

  static double computeQuantileMillis(
      List<Answer> answers, Class<? extends Operation> type, double quantile) {
    double[] millis =
        answers.stream()
            .filter(answer -> type.isInstance(answer.operation()))
            .mapToDouble(Answer::latencyMillis)
            .sorted()
            .toArray();
    return millis[(int) Math.ceil(quantile * millis.length) - 1];
  }

  static List<Outcome> listDistinctFailures(List<Answer> answers) {
    return answers.stream().filter(Answer::isFailure).map(Answer::outcome).distinct().toList();
  }

  MemoryNode getNode(int id) {
    return fixture.providers.getNode(id);
  }

  List<MemoryNode> listNodes(int provider) {
    return fixture.membership.nodes().stream()
        .filter(member -> member.provider() == provider)
        .map(member -> getNode(member.id()))
        .toList();
  }

  void pauseNodes(List<MemoryNode> nodes, long millis) {
    long endNanos = fixture.scheduler.nanoTime() + MILLISECONDS.toNanos(millis);
    nodes.forEach(node -> node.pauseUntil(endNanos));
  }

  /** Replaces the machine and the draining flag of each node of provider 0. */
  void updateMembers(Function<StorageMember, String> getMachine, Predicate<StorageMember> drains) {
    var members = new ArrayList<>(fixture.membership.nodes());
    members.replaceAll(
        node ->
            node.provider() != 0
                ? node
                : createMember(
                    node.id(),
                    node.name(),
                    node.operator(),
                    getMachine.apply(node),
                    drains.test(node)));
    fixture.membership = new Membership(fixture.membership.version() + 1, List.of(), members);
  }

  void drainNodes(Integer... ids) {
    updateMembers(StorageMember::machine, node -> List.of(ids).contains(node.id()));
  }

  /** Adds {@code count} nodes of {@code operator} to provider 0. */
  List<MemoryNode> addNodes(String operator, int count) {
    var members = new ArrayList<>(fixture.membership.nodes());
    var added = new ArrayList<MemoryNode>();
    while (added.size() < count) {
      int id = members.size() + 1;
      members.add(createMember(id, "added-" + id, operator, "added-" + id, false));
      added.add(getNode(id));
    }
    fixture.membership = new Membership(fixture.membership.version() + 1, List.of(), members);
    return added;
  }

  private static StorageMember createMember(
      int id, String name, String operator, String machine, boolean isDraining) {
    return new StorageMember(id, name, 0, operator, StorageKind.NATIVE, machine, "", 0, isDraining);
  }

  /** Returns the layouts of provider 0's arrays and written log extents. */
  List<Layout> listLayouts() {
    var layouts = new ArrayList<Layout>();
    ShardDirectory directory = fixture.shard.getDirectory();
    directory.forEachArray(
        array -> {
          if (array.provider() == 0) {
            layouts.add(array.layout());
          }
        });
    directory.listWrittenLogs().forEach(log -> layouts.add(log.extent().layouts().getFirst()));
    return layouts;
  }

  long countExtentsOn(int nodeId) {
    return listLayouts().stream().filter(layout -> layout.nodeIds().contains(nodeId)).count();
  }

  int getBacklog() {
    return fixture.getStatus().leader().repairBacklogExtents();
  }

  /** Checks, on a cold leader, the records that the load has not written. */
  void checkRecordsFromProviders() {
    fixture.restartFromCheckpoint();
    advanceSeconds(3);
    fixture.checkAllRecords();
  }
}
