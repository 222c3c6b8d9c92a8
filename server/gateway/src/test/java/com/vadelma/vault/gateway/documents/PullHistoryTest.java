package com.vadelma.vault.gateway.documents;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PullHistoryTest {
  private final PullHistory history = new PullHistory(0);

  /** Records pulls from the first {@code peerCount} of {@code gatewayCount} gateways. */
  private void recordPulls(int peerCount, int gatewayCount, int second) {
    List<GatewayMember> gateways =
        IntStream.range(0, gatewayCount)
            .mapToObj(index -> new GatewayMember("g" + index, "host", 1, 2, 3, false))
            .toList();
    var membership = new Membership(gatewayCount, gateways, List.of());
    for (int peer = 0; peer < peerCount; peer++) {
      history.recordPull("g" + peer, SECONDS.toNanos(second), membership);
    }
  }

  private boolean isCurrentAt(int second) {
    return history.isCurrent(SECONDS.toNanos(second));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 24})
  void gatewayStaysCurrentExactlyIfTheOthersCannotCommitAChange(int gatewayCount) {
    for (int peerCount = 1; peerCount <= gatewayCount; peerCount++) {
      int start = 100 * peerCount;
      recordPulls(gatewayCount, gatewayCount, start);
      recordPulls(peerCount, gatewayCount, start + 4);
      boolean canOthersCommit = 2 * (gatewayCount - peerCount) > gatewayCount;

      assertThat(isCurrentAt(start + 4)).isTrue();
      assertThat(isCurrentAt(start + 5)).as("%d peers", peerCount).isEqualTo(!canOthersCommit);
      assertThat(isCurrentAt(start + 9)).isFalse();
    }
  }

  @Test
  void startNeedsAMajority() {
    recordPulls(2, 4, 1);
    assertThat(isCurrentAt(1)).isFalse();

    recordPulls(3, 4, 2);
    assertThat(isCurrentAt(2)).isTrue();
  }

  @Test
  void newMembershipNeedsARecentMajority() {
    recordPulls(3, 3, 0);
    recordPulls(2, 4, 10);

    assertThat(isCurrentAt(10)).isFalse();
  }
}
