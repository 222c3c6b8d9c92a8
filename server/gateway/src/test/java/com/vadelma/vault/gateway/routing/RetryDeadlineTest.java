package com.vadelma.vault.gateway.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryDeadlineTest {
  @ParameterizedTest(name = "first failure at {0} ms, transfers until {1} ms")
  @CsvSource({"0, -1, 1750", "0, 2000, 3750", "0, 6000, 6500", "0, 60000, 6500", "8000, -1, 9750"})
  void retriesEndAtTheDeadline(
      long firstFailureMillis, long transferEndMillis, long expectedMillis) {
    var deadline = new RetryDeadline(false, 0);
    long nowMillis = firstFailureMillis;
    while (deadline.shouldRetry(
        Router.NOT_LEADER, nowMillis <= transferEndMillis, MILLISECONDS.toNanos(nowMillis))) {
      nowMillis += 10;
    }
    assertThat(nowMillis).isEqualTo(expectedMillis);
  }

  @ParameterizedTest(name = "begun in a transfer: {0}, refused after {1} ms")
  @CsvSource({"true, 1500, true", "true, 1, false", "true, 6500, false", "false, 1500, false"})
  void overloadIsRetriedOnlyAfterAWaitForANewLeader(
      boolean beganInTransfer, long refusalMillis, boolean expected) {
    var deadline = new RetryDeadline(false, 0);
    deadline.beginAttempt(beganInTransfer);

    assertThat(deadline.shouldRetry(Router.OVERLOADED, false, MILLISECONDS.toNanos(refusalMillis)))
        .isEqualTo(expected);
  }
}
