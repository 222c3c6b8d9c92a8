package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.LoadedShard.computeQuantileMillis;
import static com.vadelma.vault.engine.LoadedShard.listDistinctFailures;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.engine.LoadedShard.Answer;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.testing.ExpectedFailure;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients without retries see of silent, slow and rejecting nodes, in virtual time. */
class FaultUnderLoadTest {
  private static final long FOREVER_MILLIS = 600_000;
  private static final Outcome UNAVAILABLE = new Outcome.Refused(RefusalCause.PROVIDER_UNAVAILABLE);

  @ParameterizedTest(name = "after a key rotation: {0}")
  @ValueSource(booleans = {false, true})
  void silentProviderLeavesNoOutcomeUnknown(boolean rotatesKey) {
    var shard = new LoadedShard(5);
    shard.deleteFraction = 0.1;
    shard.runLoad(300);
    if (rotatesKey) {
      shard.fixture.keyring = shard.fixture.keyring.addGeneration(new SecureRandom());
    }

    shard.pauseNodes(shard.listNodes(2), FOREVER_MILLIS);
    shard.runLoad(1600);

    assertThat(listDistinctFailures(shard.takeAnswers())).containsOnly(UNAVAILABLE);
  }

  @Test
  @ExpectedFailure(issue = "N-late-nodes-delay-requests", message = "to be less than")
  void writesMoveAwayFromTwoPausedNodes() {
    var shard = new LoadedShard(5);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      shard.pauseNodes(shard.listNodes(provider).subList(1, 3), 1000);
      shard.runLoad(1000);
    }

    List<Answer> answers = shard.takeAnswers();
    assertThat(listDistinctFailures(answers)).isEmpty();
    assertThat(computeQuantileMillis(answers, Operation.Store.class, 1)).isLessThan(100);
  }

  @Test
  @ExpectedFailure(issue = "N-late-nodes-delay-requests", message = "to be less than")
  void backupLeavesDestroyedNodesBeforeTheirPeersPause() {
    var shard = new LoadedShard(4);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      shard.pauseNodes(shard.listNodes(provider).subList(0, 1), FOREVER_MILLIS);
    }
    shard.runLoad(2000);
    long repeatedBatchCount = shard.fixture.getCount(Counter.BACKUP_FALLBACK_BATCHES);

    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      shard.pauseNodes(shard.listNodes(provider).subList(1, 2), 500);
    }
    shard.runLoad(500);

    List<Answer> answers = shard.takeAnswers();
    assertThat(listDistinctFailures(answers)).isEmpty();
    assertThat(shard.fixture.getCount(Counter.BACKUP_FALLBACK_BATCHES))
        .isEqualTo(repeatedBatchCount);
    assertThat(computeQuantileMillis(answers, Operation.class, 1)).isLessThan(150);
  }

  /** The provider has no write quorum, so its stalled batches must go to another one. */
  @Test
  void noStoreWaitsForALateProviderWithoutSpareNodes() {
    var shard = new LoadedShard(3);
    var stores = new ArrayList<Answer>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      shard.advanceSeconds(1);
      shard.pauseNodes(shard.listNodes(provider).subList(0, 2), 300);
      shard.runLoad(100);
      shard.takeAnswers().stream().filter(Answer::isStore).forEach(stores::add);
    }

    assertThat(listDistinctFailures(stores)).isEmpty();
    assertThat(computeQuantileMillis(stores, Operation.Store.class, 1)).isLessThan(100);
  }

  @Test
  void noRecordIsUnreadableBecauseAnEmptyNodeAnswersBeforeItsPeersStart() {
    var shard = new LoadedShard(3);
    shard.listNodes(0).forEach(node -> node.setLink(Link.REFUSING));
    shard.getNode(1).restart(false);

    shard.runLoad(200);
    shard.listNodes(0).subList(1, 3).forEach(node -> node.restart(true));

    assertThat(shard.takeAnswers())
        .filteredOn(answer -> answer.operation() instanceof Operation.Fetch)
        .isNotEmpty()
        .noneMatch(Answer::isFailure);
    assertThat(shard.fixture.shard.getDirectory().getDamage().listExtents()).isEmpty();
  }

  @Test
  void newLeaderServesWhileHalfOfAProvidersWriteQueuesHang() {
    var shard = new LoadedShard(4);
    shard.fixture.providers.setLatency(
        (node, request) ->
            node.id() <= 2
                    && (request instanceof Request.Put || request instanceof Request.ListExtents)
                ? MILLISECONDS.toNanos(FOREVER_MILLIS)
                : MemoryProviders.getDefaultLatencyNanos(request));
    shard.fixture.restartFromCheckpoint();
    shard.advanceSeconds(15);

    shard.runLoad(200);

    assertThat(listDistinctFailures(shard.takeAnswers())).isEmpty();
  }

  @Test
  void rejectingProviderStopsAllWritesUntilItRecovers() {
    var shard = new LoadedShard(3);
    shard.listNodes(3).forEach(node -> node.setRejectedRequests(Request.Put.class::isInstance));
    int[] itemCount = {0};
    shard.fixture.providers.setRequestListener(
        (node, request) ->
            itemCount[0] +=
                node.provider() == 0 && request instanceof Request.Put put
                    ? put.labels().size()
                    : 0);
    // Jobs go on until the lag is used up, and the backup until its pads are.
    for (int seconds = 0;
        shard.fixture.execute(BackupFixture.createDelete(-1)) instanceof Outcome.Deleted;
        seconds++) {
      assertThat(seconds).isLessThan(60);
      shard.runLoad(1000);
    }
    shard.takeAnswers();
    // Rounds stop within 4,096 steps, of under an item each. The pads last for under 1,024 puts.
    assertThat(itemCount[0])
        .as("the items in three copies until then")
        .isLessThan(3 * (4096 + 1024));
    itemCount[0] = 0;

    shard.runLoad(2000);
    shard.advanceSeconds(30);

    assertThat(itemCount[0]).as("the items that provider 0 was sent").isLessThan(96);
    assertThat(shard.takeAnswers())
        .filteredOn(Answer::isStore)
        .extracting(Answer::outcome)
        .containsOnly(UNAVAILABLE);
    shard.listNodes(3).forEach(node -> node.setRejectedRequests(_ -> false));
    shard.advanceSeconds(2);
    shard.runLoad(500);
    assertThat(listDistinctFailures(shard.takeAnswers())).isEmpty();
  }

  @Test
  void largeStoreAndFetchOutlastAPauseOfAllTransfers() {
    var fixture = new ShardFixture(PadFormat.SEED);
    for (Operation operation : List.of(createStore(0, new byte[8 << 20]), createFetch(0))) {
      List<Outcome> outcomes = fixture.submit(operation);
      fixture.scheduler.advanceTime(Duration.ofMillis(20));
      assertThat(outcomes).isEmpty();
      long endNanos = fixture.scheduler.nanoTime() + SECONDS.toNanos(2);
      fixture.providers.setLatency(
          (_, request) ->
              Math.max(
                  MemoryProviders.getDefaultLatencyNanos(request),
                  request instanceof Request.Probe ? 0 : endNanos - fixture.scheduler.nanoTime()));

      fixture.runUntil(() -> !outcomes.isEmpty());

      assertThat(outcomes.getFirst()).isInstanceOfAny(Outcome.Stored.class, Outcome.Found.class);
    }
  }

  @Test
  void longStoreDoesNotSpendTheWriteBudgetOfAnIdleShard() {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.providers.setLatency(
        (_, request) -> MILLISECONDS.toNanos(request instanceof Request.Probe ? 1 : 600));

    assertThat(fixture.execute(createStore(0, new byte[Operation.MAX_BODY_BYTES])))
        .isInstanceOf(Outcome.Stored.class);
  }

  @Test
  void onlyAcknowledgedSharesThatANodeWithholdsAreCountedAgainstIt() {
    var shard = new LoadedShard(6);
    shard.getNode(1).setRejectedRequests(Request.Put.class::isInstance);
    shard.runLoad(1000);
    shard.takeAnswers();
    shard.getNode(1).setRejectedRequests(_ -> false);
    shard.fixture.restartFromCheckpoint();
    shard.runLoad(300);
    assertThat(shard.listLayouts()).anyMatch(layout -> layout.incompleteColumns() != 0);
    assertThat(shard.fixture.badShareCount).isZero();

    shard.getNode(2).setMissingItems(_ -> true);
    shard.runLoad(200);

    assertThat(shard.fixture.badShareCount).isPositive();
  }
}
