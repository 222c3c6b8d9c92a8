package com.vadelma.vault.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  @ParameterizedTest(name = "{0} gateways, {1} shards: shard {2} is on {3}")
  @CsvSource({
    "4, 4, 3, g3 g0 g1",
    "3, 6, 4, g1 g2 g0",
    "3, 1, 0, g0 g1 g2",
    "14, 12, 0, g0 g12 g1",
    "14, 12, 11, g11 g13 g0",
    "13, 12, 5, g5 g12 g6",
    "13, 12, 6, g6 g7 g8"
  })
  void eachStandbyJoinsUpToSixShards(int gatewayCount, int shardCount, int shard, String expected) {
    List<GatewayMember> gateways =
        IntStream.range(0, gatewayCount)
            .mapToObj(index -> new GatewayMember("g" + index, "host", 0, 0, 0, false))
            .toList();

    assertThat(
            Placement.selectMembers(new Membership(1, gateways, List.of()), shard, shardCount, 3))
        .containsExactly(expected.split(" "));
  }
}
