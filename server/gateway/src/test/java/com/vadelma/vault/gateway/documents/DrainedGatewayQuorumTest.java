package com.vadelma.vault.gateway.documents;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DrainedGatewayQuorumTest {
  private final List<GatewayMember> gateways =
      IntStream.range(0, 6)
          .mapToObj(index -> new GatewayMember("g" + index, "host" + index, 1, 2, 3, index < 3))
          .toList();
  private final Membership membership =
      new Membership(7, gateways, List.of(), List.of("g0", "g1", "g2"));

  @Test
  void restartedGatewayServesWhileAllReplacedGatewaysAreStopped() {
    assertThat(isCurrentAfterPulls("g3", "g4", "g5"))
        .as("current without the drained gateways")
        .isTrue();
  }

  @Test
  void drainedGatewaysCompleteNoMajority() {
    assertThat(isCurrentAfterPulls("g0", "g1", "g2", "g3")).isFalse();
  }

  @Test
  void ballotOfAnEarlierReleaseKeepsItsDrainedGateways() {
    ObjectNode tree = Json.MAPPER.valueToTree(membership);
    tree.set("all_gateways", tree.get("gateways"));
    tree.putPOJO("gateways", gateways.subList(3, 6));

    assertThat(MembershipMessage.decode(Json.toBytes(tree))).isEqualTo(membership);
  }

  private boolean isCurrentAfterPulls(String... peers) {
    var history = new PullHistory(0);
    for (String peer : peers) {
      history.recordPull(peer, 1, membership);
    }
    return history.isCurrent(2);
  }
}
