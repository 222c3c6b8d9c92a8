package com.vadelma.vault.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.EngineStatus;
import com.vadelma.vault.shard.api.EngineStatus.KeptExtent;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.api.ShardStatus.LeaderStatus;
import com.vadelma.vault.shard.api.ShardStatus.NodeStatus;
import com.vadelma.vault.storage.memory.MemoryNode;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader's status must agree with what its clients and providers see. */
class StatusTest {
  private final ShardFixture fixture = new ShardFixture(PadFormat.SEED);

  private LeaderStatus getLeaderStatus() {
    return fixture.getStatus().leader();
  }

  private void rejectRequests(int provider, Predicate<Request> condition) {
    fixture
        .membership
        .listActiveNodes(provider)
        .forEach(node -> fixture.providers.getNode(node.id()).setRejectedRequests(condition));
  }

  @Test
  void healthyShardReportsItsBlocksAndNoStallWhetherUsedOrIdle() {
    fixture.storeRecords(0, 500, 1);
    EngineStatus busy = getLeaderStatus().engine();

    assertThat(busy.blockCount()).isGreaterThan(500);
    assertThat(busy.dirtyBlocks()).isBetween(1, busy.pinnedBlocks());
    assertThat(busy.lagFraction()).isBetween(0.0, 1.0);
    assertThat(busy.keptExtents()).isEmpty();
    assertThat(fixture.getCount(Counter.READING_STEPS) + fixture.getCount(Counter.WRITE_ONLY_STEPS))
        .isEqualTo(fixture.shard.getDirectory().getStepCount());
    for (int second = 0; second < 20; second++) {
      fixture.scheduler.advanceTime(Duration.ofSeconds(1));
      assertThat(getLeaderStatus().writeFaults().roundsStalled()).isFalse();
    }
    assertThat(fixture.getStatus().extents().striped()).isPositive();
    // The closing provider of shard 0 is provider 0.
    List<Long> requiredBytes = getLeaderStatus().engine().requiredBytes();
    assertThat(requiredBytes.get(0)).isGreaterThan(2 * requiredBytes.get(1));
  }

  @Test
  void oldExtentsOfAnIdleShardAreNoLateErasure() {
    fixture.scheduler.advanceTime(Duration.ofSeconds(100));
    assertThat(getLeaderStatus().engine().deadDataAgeSeconds()).isZero();

    fixture.storeRecords(0, 1, 1);
    fixture.scheduler.advanceTime(Duration.ofSeconds(3));

    assertThat(fixture.getStatus().extents().oldestAgeSeconds()).isGreaterThan(90);
    assertThat(getLeaderStatus().engine().deadDataAgeSeconds()).isBetween(2L, 5L);
  }

  @Test
  void stallIsReportedWhileMissesAreRefusedAndEndsWithTheFault() {
    fixture.storeRecords(0, 4000, 1);
    rejectRequests(0, request -> request instanceof Request.Put);

    List<Outcome> outcomes =
        fixture.executeAll(IntStream.range(0, 4000).mapToObj(ShardFixture::createFetch).toList());

    assertThat(outcomes).hasAtLeastOneElementOfType(Outcome.Refused.class);
    fixture.scheduler.advanceTime(Duration.ofSeconds(15));
    assertThat(getLeaderStatus().writeFaults().roundsStalled()).isTrue();
    assertThat(getLeaderStatus().engine().unfinishedJobs()).isPositive();

    rejectRequests(0, _ -> false);
    fixture.runUntil(() -> !getLeaderStatus().writeFaults().roundsStalled());
    fixture.checkAllRecords();
  }

  @Test
  void nodeIsOutOfServiceUntilItHasBeenListedAfterItsRestart() {
    fixture.storeRecords(0, 10, 1);
    var member = fixture.membership.nodes().getFirst();
    var node = fixture.providers.getNode(member.id());
    node.setRejectedRequests(request -> request instanceof Request.ListExtents);
    node.restart(false);
    fixture.scheduler.advanceTime(Duration.ofSeconds(3));

    assertThat(getLeaderStatus().nodes())
        .filteredOn(status -> !status.reachable())
        .map(NodeStatus::name)
        .containsExactly(member.name());

    node.setRejectedRequests(_ -> false);
    fixture.runUntil(() -> getLeaderStatus().nodes().stream().allMatch(NodeStatus::reachable));
  }

  @Test
  void redundancyReturnsSoonAfterANodeRestartsUnderLoad() {
    fixture.storeRecords(0, 200, 1);
    var node = fixture.providers.getNode(fixture.membership.listActiveNodes(1).getFirst().id());
    node.setLink(MemoryNode.Link.REFUSING);
    // Lets jobs at every provider finish without the node.
    fixture.storeRecords(200, 2000, 2);
    node.setLink(MemoryNode.Link.UP);
    node.restart(true);

    long endNanos = fixture.scheduler.nanoTime() + Duration.ofSeconds(15).toNanos();
    while (fixture.scheduler.nanoTime() < endNanos) {
      fixture.execute(ShardFixture.createFetch(0));
      fixture.scheduler.advanceTime(Duration.ofSeconds(1));
    }

    assertThat(getLeaderStatus().repairBacklogExtents()).as("extents that lack a piece").isZero();
  }

  @Test
  void arrayThatOutlivesARefreshIsNamed() {
    fixture.scheduler.advanceTime(Duration.ofSeconds(5));
    var arrays = new ArrayList<StoredArray>();
    fixture.shard.getDirectory().forEachArray(arrays::add);
    arrays.removeIf(array -> array.provider() != 1);
    var forger = new SlotForger(fixture);
    forger.forgeSlot(SlotId.forArray(arrays.getFirst(), 0));
    forger.forgeSlot(SlotId.forArray(arrays.getFirst(), 1));

    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    fixture.runUntil(() -> getLeaderStatus().engine().refreshing());
    fixture.runUntil(() -> !getLeaderStatus().engine().refreshing());

    assertThat(fixture.getCount(Counter.REFRESHES)).isOne();
    assertThat(fixture.getStatus().quarantinedPages())
        .as("blocks that lack those dummy slots")
        .isZero();
    assertThat(getLeaderStatus().engine().keptExtents())
        .containsExactly(new KeptExtent(arrays.getFirst().name().counter(), 1, 2));
  }
}
