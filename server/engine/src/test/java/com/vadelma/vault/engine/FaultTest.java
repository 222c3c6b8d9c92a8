package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.checkBody;
import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static com.vadelma.vault.engine.ShardFixture.generateBody;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.storage.memory.MemoryNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FaultTest {
  private static final byte[] BODY = generateBody(1, 3000);

  @ParameterizedTest
  @EnumSource
  void coldStartsAtAnyMomentLoseNoAcknowledgedStore(PadFormat format) {
    var fixture = new ShardFixture(format);
    var random = new SplittableRandom(1);
    fixture.storeRecords(0, 3000, 1);

    for (int crash = 0; crash < 12; crash++) {
      fixture.storeRecords(random.nextInt(2800), 200, crash);
      for (int count = 0; count < 300; count++) {
        fixture.submit(createFetch(random.nextInt(3000)));
      }
      fixture.submit(createStore(-1, generateBody(crash, 600_000)));
      fixture.scheduler.advanceTime(Duration.ofNanos(random.nextLong(60_000_000)));
      fixture.restartFromCheckpoint();
    }

    fixture.checkAllRecords();
  }

  @Test
  void twoLostNodesOfEachProviderLoseNoRecord() {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.storeRecords(0, 4000, 1);
    for (int provider = 0; provider < 4; provider++) {
      listNodes(fixture, provider).subList(0, 2).forEach(node -> node.restart(false));
    }

    fixture.restartFromCheckpoint();

    fixture.checkAllRecords();
  }

  @ParameterizedTest
  @EnumSource(names = {"REFUSING", "SILENT"})
  void serviceContinuesWithTwoNodesDownAndASpare(MemoryNode.Link link) {
    var fixture = new ShardFixture(ShardSettings.DEFAULT.withPads(PadFormat.SEED), 7, 1);
    fixture.storeRecords(0, 3000, 1);

    for (int provider = 0; provider < 4; provider++) {
      listNodes(fixture, provider).subList(0, 2).forEach(node -> node.setLink(link));
    }
    fixture.scheduler.advanceTime(Duration.ofSeconds(3));

    fixture.storeRecords(2000, 3000, 2);
    fixture.checkAllRecords();
  }

  @Test
  void twoOfSixNodesDownRefuseStoresUntilOneReturns() {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.storeRecords(0, 100, 1);
    listNodes(fixture, 1).subList(0, 2).forEach(node -> node.setLink(MemoryNode.Link.REFUSING));
    fixture.scheduler.advanceTime(Duration.ofSeconds(3));

    assertThat(fixture.execute(createStore(0, BODY)))
        .isEqualTo(new Outcome.Refused(RefusalCause.PROVIDER_UNAVAILABLE));
    assertThat(fixture.getStatus().leader().writeFaults().providers()).containsExactly(1);

    listNodes(fixture, 1).getFirst().restart(true);
    fixture.scheduler.advanceTime(Duration.ofSeconds(1));
    fixture.storeRecords(100, 2000, 2);
    fixture.checkAllRecords();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void everyOperationIsRefusedWhileAProviderIsSilent(int provider) {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.storeRecords(0, 10, 1);
    listNodes(fixture, provider).forEach(node -> node.setLink(MemoryNode.Link.SILENT));

    List<Outcome> outcomes =
        fixture.executeAll(
            List.of(
                createFetch(0),
                createFetch(99),
                createStore(1, BODY),
                new Operation.Delete(computeTag(2), Precondition.NONE, null)));
    listNodes(fixture, provider).forEach(node -> node.setLink(MemoryNode.Link.UP));
    fixture.scheduler.advanceTime(Duration.ofSeconds(5));

    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Refused.class);
    fixture.checkAllRecords();
  }

  @Test
  void hitNeedsHeartbeatsButNoLogEntry() {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.execute(createStore(1, BODY));
    fixture.commitsEntries = false;

    checkBody(fixture.execute(createFetch(1)), BODY);
    fixture.answersHeartbeats = false;

    assertThat(fixture.execute(createFetch(1)))
        .isEqualTo(new Outcome.Refused(RefusalCause.NO_QUORUM));
  }

  @Test
  void proposedStoreThatDoesNotCommitHasAnUnknownOutcome() {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.execute(createStore(1, BODY));
    fixture.commitsEntries = false;

    assertThat(fixture.execute(createStore(2, BODY))).isEqualTo(new Outcome.Unknown());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void storeDoesNotUseLogPadsThatRestartedNodesHaveLost(int provider) {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.execute(createStore(0, BODY));
    fixture.scheduler.advanceTime(Duration.ofSeconds(1));
    listNodes(fixture, provider).subList(0, 2).forEach(node -> node.restart(false));
    fixture.scheduler.advanceTime(Duration.ofSeconds(5));
    fixture.storeRecords(1, 5, 1);

    // A third loss destroys the earlier pads, and leaves five columns of later ones.
    listNodes(fixture, provider).get(2).restart(false);
    fixture.restartFromCheckpoint();

    fixture.checkAllRecords();
  }

  @Test
  void storesOfFailedBatchesAreLoggedAgainInOrder() {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.execute(createStore(0, BODY));
    byte[] largeBody = generateBody(2, 3 << 20);
    var outcomes = new ArrayList<Outcome>();
    fixture.submit(createStore(1, largeBody), outcomes::add);
    fixture.submit(createStore(2, BODY), outcomes::add);
    fixture.scheduler.advanceTime(Duration.ofMillis(15));

    setLogPutsRejected(fixture, true);
    fixture.scheduler.advanceTime(Duration.ofMillis(40));
    setLogPutsRejected(fixture, false);
    fixture.runUntil(() -> outcomes.size() == 2);
    fixture.restartFromCheckpoint();

    assertThat(fixture.getCount(Counter.FAILED_ROUNDS)).isPositive();
    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Stored.class);
    checkBody(fixture.execute(createFetch(1)), largeBody);
  }

  @Test
  void outdatedDirectoryRefusesAndDeletesNothing() {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.storeRecords(0, 10, 1);
    byte[] outdated = fixture.captureCheckpoint();
    fixture.storeRecords(0, 3000, 2);
    byte[] current = fixture.captureCheckpoint();

    fixture.restoreCheckpoint(outdated);
    fixture.scheduler.advanceTime(Duration.ofSeconds(60));

    assertThat(fixture.execute(createFetch(1)))
        .isEqualTo(new Outcome.Refused(RefusalCause.RECOVERY_REQUIRED));
    fixture.restoreCheckpoint(current);
    fixture.checkAllRecords();
  }

  @Test
  void idleShardStopsWriting() {
    var fixture = new ShardFixture(PadFormat.SEED);
    fixture.storeRecords(0, 1000, 1);
    fixture.scheduler.advanceTime(Duration.ofSeconds(15));
    var puts = new ArrayList<Request>();
    fixture.providers.setRequestListener(
        (_, request) -> {
          if (request instanceof Request.Put) {
            puts.add(request);
          }
        });

    fixture.scheduler.advanceTime(Duration.ofMinutes(5));

    assertThat(puts).isEmpty();
  }

  private static void setLogPutsRejected(ShardFixture fixture, boolean isRejected) {
    for (var member : fixture.membership.nodes()) {
      fixture
          .providers
          .getNode(member.id())
          .setRejectedRequests(
              request ->
                  isRejected
                      && request instanceof Request.Put put
                      && put.stream() == Request.Put.Stream.LOG);
    }
  }

  private static List<MemoryNode> listNodes(ShardFixture fixture, int provider) {
    return fixture.membership.listActiveNodes(provider).stream()
        .map(member -> fixture.providers.getNode(member.id()))
        .toList();
  }
}
