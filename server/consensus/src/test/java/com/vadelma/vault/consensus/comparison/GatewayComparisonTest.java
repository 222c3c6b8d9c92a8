package com.vadelma.vault.consensus.comparison;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard on three gateways, whose delay is 10 ms unless a test changes it. */
class GatewayComparisonTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3, 1);

  @BeforeEach
  void fillWindows() {
    cluster.runFor(ofSeconds(10));
  }

  private void setDelays(int... millis) {
    cluster.delayMillis = gateway -> millis[gateway];
  }

  @ParameterizedTest
  @CsvSource({"5000, 1600", "700, 2000", "50, 7200"})
  void slowerLeaderHandsOverSooner(int delayMillis, int handoverMillis) {
    setDelays(delayMillis, 10, 10);
    cluster.runFor(ofMillis(handoverMillis).minus(GatewayComparison.INTERVAL));
    assertThat(cluster.moves).isEmpty();

    cluster.runInterval();
    assertThat(cluster.leaders[0]).isNotZero();
  }

  @Test
  void cutLinkCountsFromItsFirstLateProbeAlthoughEachMemberHadOneSlowInterval() {
    setDelays(10, 700, 700);
    cluster.runInterval();

    for (int millis : new int[] {400, 800, Delay.FAULT_MILLIS, Delay.FAULT_MILLIS}) {
      assertThat(cluster.moves).isEmpty();
      setDelays(millis, 10, 10);
      cluster.runInterval();
    }

    assertThat(cluster.leaders[0]).isNotZero();
  }

  @Test
  void slowGatewayNamesItsLargestDelay() {
    GatewayComparison slow = cluster.gateways.getFirst();
    List<Delay> delays =
        List.of(new Delay("of a thread", 20), Delay.ofNanos("a synced write takes", 700_000_000));
    for (int count = 0; count < 5; count++) {
      assertThat(slow.getDescription()).isEmpty();
      slow.recordInterval(delays, Capacity.UNKNOWN, List.of(cluster.gateways.get(1).getReport()));
    }
    assertThat(slow.getDescription())
        .isEqualTo("it is slower than other gateways, because a synced write takes 700 ms");
  }

  @Test
  void smallDifferenceAndShortStallMoveNothing() {
    setDelays(35, 10, 10);
    cluster.runFor(ofSeconds(60));
    setDelays(Delay.FAULT_MILLIS, 10, 10);
    cluster.runFor(ofMillis(1200));
    setDelays(10, 10, 10);
    cluster.runFor(ofSeconds(60));
    assertThat(cluster.moves).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 700, Delay.FAULT_MILLIS})
  void sharedFaultMovesNothingAlthoughTheLeaderHasItFirstAndLast(int millis) {
    setDelays(millis, 10, 10);
    cluster.runFor(ofMillis(1200));
    setDelays(millis, millis, millis);
    cluster.runFor(ofSeconds(60));
    setDelays(millis, 10, 10);
    cluster.runFor(ofSeconds(4));
    setDelays(10, 10, 10);
    cluster.runFor(ofSeconds(60));
    assertThat(cluster.moves).isEmpty();
  }

  /** Each interval of each gateway is slow independently, as under packet loss at a provider. */
  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.15, 0.3, 0.5, 0.8})
  void sharedIntermittentFaultCausesAtMostOneHandoverInAnHour(double probability) {
    var random = new SplittableRandom(1);
    cluster.delayMillis = _ -> random.nextDouble() < probability ? 400 : 10;
    cluster.runFor(ofHours(1));
    assertThat(cluster.moves).filteredOn(move -> move.source() == 0).hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void shardSkipsASlowSuccessor() {
    cluster.movesShards = false;
    setDelays(Delay.FAULT_MILLIS, 700, 10);
    cluster.runFor(ofSeconds(3));
    Map<String, DelayReport> members =
        Map.of(
            "g1", cluster.gateways.get(1).getReport(), "g2", cluster.gateways.get(2).getReport());
    assertThat(cluster.gateways.getFirst().findTarget(members, "g1"))
        .contains(new GatewayComparison.Target("g2", true));
  }

  @Test
  void memberWithoutSpareCapacityTakesOnlyAnUrgentMove() {
    cluster.coresPerShard = 7;
    setDelays(100, 10, 10);
    cluster.runFor(ofSeconds(60));
    assertThat(cluster.moves).isEmpty();

    setDelays(700, 10, 10);
    cluster.runFor(ofSeconds(2));
    assertThat(cluster.moves).hasSize(1);
  }

  @Test
  void shardReturnsAfterTheFaultAndTheHoldDownHaveEnded() {
    setDelays(700, 10, 10);
    cluster.runFor(ofSeconds(120));
    setDelays(10, 10, 10);
    cluster.runFor(ofSeconds(19));
    assertThat(cluster.moves).hasSize(1);

    cluster.runFor(ofSeconds(5));
    assertThat(cluster.leaders[0]).isZero();
  }

  /** Without growing hold-downs the shard would move every 10 s. */
  @ParameterizedTest
  @ValueSource(ints = {100, 700})
  void delayThatFollowsTheShardStopsMovingIt(int millis) {
    cluster.delayMillis = gateway -> cluster.leaders[0] == gateway ? millis : 10;
    cluster.runFor(ofHours(1));
    cluster.moves.clear();
    cluster.runFor(ofHours(1));
    assertThat(cluster.moves).hasSizeBetween(1, 12);
  }

  @Test
  void gatewayAdmitsOneShardAtATime() {
    GatewayComparison target = cluster.gateways.getFirst();
    assertThat(target.tryReserve(1, true, _ -> false)).isTrue();
    assertThat(target.tryReserve(2, false, _ -> false)).as("while shard 1 moves").isFalse();
    assertThat(target.tryReserve(2, true, shard -> shard == 1)).as("before settling").isFalse();
    assertThat(target.tryReserve(2, false, shard -> shard == 1)).as("if urgent").isTrue();

    cluster.runFor(ofSeconds(3));
    assertThat(target.tryReserve(3, false, _ -> false)).as("after shard 2 failed to").isTrue();
  }
}
