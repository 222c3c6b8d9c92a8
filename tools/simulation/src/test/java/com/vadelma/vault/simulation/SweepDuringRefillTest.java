package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;

/** On the slow link, a refill takes longer than {@link #STEP_SECONDS}. */
class SweepDuringRefillTest {
  private static final int DEADLINE_SECONDS = 40;
  private static final int STEP_SECONDS = 1;
  private static final double SLOW_BYTES_PER_SECOND = 15e6;

  @Test
  void oneLeaderReleasesExtentsWithinTheErasureDeadline() throws IOException {
    assertExtentsAreReleased(false, SLOW_BYTES_PER_SECOND);
  }

  @Test
  void leadersThatFinishTheirRefillsReleaseExtentsWithinTheErasureDeadline() throws IOException {
    assertExtentsAreReleased(true, Double.POSITIVE_INFINITY);
  }

  @Test
  @ExpectedFailure(issue = "N-sweep-waits-for-refills", message = "oldest extent at the deadline")
  void leadersThatFinishNoRefillReleaseExtentsWithinTheErasureDeadline() throws IOException {
    assertExtentsAreReleased(true, SLOW_BYTES_PER_SECOND);
  }

  private static void assertExtentsAreReleased(boolean replacesLeaders, double bytesPerSecond)
      throws IOException {
    var options = FailoverFixture.describeUniformRecords(3000, 512, 400);
    options.settingValues.put("erasure_deadline_seconds", BigDecimal.valueOf(DEADLINE_SECONDS));
    var shard = new FailoverFixture(options, 3, 256);
    shard.runFor(100);
    shard.link.inbound.bytesPerSecond = bytesPerSecond;
    shard.sendDelete(0);
    long nextNumberAtDelete = shard.getExtentRange().nextNumber();

    for (int seconds = 0; seconds < DEADLINE_SECONDS; seconds += STEP_SECONDS) {
      if (replacesLeaders) {
        shard.replaceLeader(ShardObserver.NONE);
      }
      shard.runFor(STEP_SECONDS * 1000L);
    }

    assertThat(shard.getExtentRange().oldestNumber())
        .as("oldest extent at the deadline")
        .isGreaterThanOrEqualTo(nextNumberAtDelete);
  }
}
