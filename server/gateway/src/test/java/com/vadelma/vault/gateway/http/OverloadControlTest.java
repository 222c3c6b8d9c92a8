package com.vadelma.vault.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.api.Requester;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OverloadControlTest {
  private long nowNanos;
  private final OverloadControl control = new OverloadControl(() -> nowNanos);

  @Test
  void onlyRefusalsBeyondTheRateLimitAreDelayed() {
    for (int count = 0; count < OverloadControl.MAX_IMMEDIATE_REFUSALS; count++) {
      assertThat(control.computeRefusalDelayNanos()).isZero();
    }
    assertThat(control.computeRefusalDelayNanos()).isBetween(1L, TimeUnit.SECONDS.toNanos(1));
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    assertThat(control.computeRefusalDelayNanos()).isZero();
  }

  @Test
  void refusedLargeBodyBrieflyBlocksLargeBodiesOfItsShard() {
    control.recordShardRefusal(0, Requester.DEFAULT, 1 << 20);
    control.recordShardRefusal(1, Requester.DEFAULT, 2048);

    assertThat(control.admitsBody(0, Requester.DEFAULT, 1 << 20)).isFalse();
    assertThat(control.admitsBody(0, Requester.DEFAULT, 2048)).isTrue();
    assertThat(control.admitsBody(0, Requester.SPLIT, 1 << 20)).as("another requester").isTrue();
    assertThat(control.admitsBody(1, Requester.DEFAULT, 1 << 20)).isTrue();
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    assertThat(control.admitsBody(0, Requester.DEFAULT, 1 << 20)).isTrue();
  }
}
