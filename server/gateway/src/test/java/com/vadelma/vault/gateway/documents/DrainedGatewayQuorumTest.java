package com.vadelma.vault.gateway.documents;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DrainedGatewayQuorumTest {
  @Test
  @ExpectedFailure(issue = "A2", message = "current without the drained gateways")
  void restartedGatewayServesWhileAllReplacedGatewaysAreStopped() {
    List<GatewayMember> gateways =
        IntStream.range(0, 6)
            .mapToObj(index -> new GatewayMember("g" + index, "host" + index, 1, 2, 3, index < 3))
            .toList();
    var history = new PullHistory(0);
    for (String peer : List.of("g3", "g4", "g5")) {
      history.recordPull(peer, 1, new Membership(7, gateways, List.of()));
    }
    assertThat(history.isCurrent(2)).as("current without the drained gateways").isTrue();
  }
}
