package com.vadelma.vault.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterClockTest {
  private long localSeconds;
  private long peerSeconds;
  private final ClusterClock localClock =
      new ClusterClock(() -> TimeUnit.SECONDS.toNanos(localSeconds));
  private final ClusterClock peerClock =
      new ClusterClock(() -> TimeUnit.SECONDS.toNanos(peerSeconds));

  ClusterClockTest() {
    localClock.getTime();
    localSeconds = 1000;
  }

  private void exchangeTimes() {
    peerClock.mergeTime(localClock.getTime());
    localClock.mergeTime(peerClock.getTime());
  }

  @ParameterizedTest
  @CsvSource({"-31, true", "-30, false", "240, false", "241, true"})
  void deadlineHoldsOnlyNearTheStartTime(long ageSeconds, boolean isExpired) {
    ClusterTime now = localClock.getTime();
    var startTime = new ClusterTime(now.clockId(), now.millis() - 1000 * ageSeconds);

    assertThat(new ClusterDeadline(localClock, startTime).hasExpired()).isEqualTo(isExpired);
  }

  @Test
  void startTimeFromBeforeARestartOfAllGatewaysHasExpired() {
    assertThat(new ClusterDeadline(new ClusterClock(() -> 0), peerClock.getTime()).hasExpired())
        .isTrue();
  }

  @Test
  void restartedGatewayAdoptsTheRunningClock() {
    ClusterTime expectedTime = localClock.getTime();
    exchangeTimes();

    assertThat(peerClock.getTime()).isEqualTo(localClock.getTime()).isEqualTo(expectedTime);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void clockThatStoodStillCatchesUp(boolean hasPeerRestarted) {
    peerClock.getTime();
    if (hasPeerRestarted) {
      // A third gateway, which has adopted the peer's clock, completes the peer's majority.
      peerClock.mergeTime(peerClock.getTime());
    } else {
      exchangeTimes();
    }
    ClusterTime startTime = localClock.getTime();
    peerSeconds += 420;
    exchangeTimes();

    assertThat(new ClusterDeadline(localClock, startTime).hasExpired()).isTrue();
    assertThat(new ClusterDeadline(peerClock, startTime).hasExpired()).isTrue();
  }

  @Test
  void uptimeOfAJoiningGatewayDoesNotAdvanceTheClock() {
    peerClock.getTime();
    peerSeconds += 420;
    ClusterTime expectedTime = localClock.getTime();
    exchangeTimes();
    assertThat(localClock.getTime()).isEqualTo(peerClock.getTime()).isEqualTo(expectedTime);
  }

  @Test
  void requestReadJustAfterAPauseMayHaveArrivedBeforeIt() {
    var arrivals = new ArrivalEstimator(localClock);
    ClusterTime timeBeforePause = localClock.getTime();
    arrivals.recordTick();
    localSeconds += 420;

    for (int tick = 0; tick < ArrivalEstimator.SAMPLE_COUNT; tick++) {
      assertThat(arrivals.getEarliestArrival()).isEqualTo(timeBeforePause);
      arrivals.recordTick();
    }
    assertThat(arrivals.getEarliestArrival()).isEqualTo(localClock.getTime());
  }

  @Test
  void clocksThatStartTogetherAgreeOnAnIdDespiteLatency() {
    var nanos = new AtomicLong();
    var firstClock = new ClusterClock(nanos::get);
    var secondClock = new ClusterClock(nanos::get);

    for (int heartbeat = 0; heartbeat < 2; heartbeat++) {
      ClusterTime firstTime = firstClock.getTime();
      ClusterTime secondTime = secondClock.getTime();
      nanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(5));
      firstClock.mergeTime(secondTime);
      secondClock.mergeTime(firstTime);
    }

    assertThat(firstClock.getTime().clockId()).isEqualTo(secondClock.getTime().clockId());
  }
}
