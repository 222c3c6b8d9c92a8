package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The providers guess that a request's record moves if the child puts a log batch just after it.
 * One of them withholds a few shares, and the transport allows no placeholders. That keeps the
 * split in its copy phase without copy traffic.
 */
class SplitWriteLeakageTest {
  private static final String MEASURE = "advantage in guessing that a record moves";
  private static final int WITHHELD_SHARE_COUNT = 8;

  private final SimulatedCluster root = new SimulatedCluster(1, _ -> createScenario());
  private final RequestRecorder parentRecorder = new RequestRecorder();
  private final RequestRecorder childRecorder = new RequestRecorder();
  private final Set<Label> withheldLabels = new HashSet<>();
  private final List<Operation> stores = new ArrayList<>();
  private SplitCluster cluster;

  @BeforeEach
  void startSplit() {
    parentRecorder.attachTo(root);
    cluster = new SplitCluster(root, transport -> transport::sendRequest);
    childRecorder.attachTo(cluster.shards.get(1));
    var clients = new SimulatedClients(root, new HistoryRecorder(1, root.events::getNowNanos), "r");
    assertThat(clients.storeAllRecords(SECONDS.toNanos(60))).isTrue();
    parentRecorder.responseFilter = this::withholdShares;
    cluster.startSplit();
    root.events.runFor(SECONDS.toNanos(10));

    var locator = new RecordLocator(root.getKeyring());
    for (int index = 0; index < 120; index++) {
      byte[] id = ("new" + index).getBytes(UTF_8);
      stores.add(new Operation.Store(locator.computeTag(id), Precondition.NONE, null, id, id));
    }
  }

  @Test
  @ExpectedFailure(issue = "U2", message = MEASURE)
  void storeDoesNotShowWhetherItsRecordMoves() {
    guessMovingRecords(stores).assertAtChance(MEASURE);
  }

  @Test
  void fetchDoesNotShowWhetherItsRecordMoves() {
    stores.forEach(this::runOperation);
    List<Operation> fetches =
        stores.stream()
            .<Operation>map(store -> new Operation.Fetch(store.tag(), Precondition.NONE, false))
            .toList();

    guessMovingRecords(fetches).assertAtChance(MEASURE);
  }

  private BinaryGuesses guessMovingRecords(List<Operation> operations) {
    var guesses = new BinaryGuesses();
    for (Operation operation : operations) {
      childRecorder.clearEntries();
      runOperation(operation);
      guesses.addGuess(
          childRecorder.entries.stream()
              .anyMatch(
                  entry ->
                      entry.request() instanceof Request.Put put
                          && put.stream() == Request.Put.Stream.LOG),
          cluster.listOwners(operation.tag()).contains(cluster.shards.get(1)));
    }
    assertThat(cluster.countCommittedSteps()).as("steps after the copy phase").isZero();
    return guesses;
  }

  private void runOperation(Operation operation) {
    var outcomes = new ArrayList<Outcome>();
    root.drawLeader().submitOperation(operation, outcomes::add);
    root.events.runFor(MILLISECONDS.toNanos(200));
    assertThat(outcomes).singleElement().isInstanceOfAny(Outcome.Stored.class, Outcome.Found.class);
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
