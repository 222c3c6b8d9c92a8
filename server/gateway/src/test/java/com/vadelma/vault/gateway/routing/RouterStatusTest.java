package com.vadelma.vault.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RouterStatusTest {
  @Test
  void inactiveChildServesNothingWithoutItsParent() {
    assertThat(createStatus("no quorum", LeaderClaim.INACTIVE).isAnyShardServed(2)).isFalse();
    assertThat(createStatus("", LeaderClaim.INACTIVE).isAnyShardServed(2)).isTrue();
    assertThat(createStatus("no quorum", "").isAnyShardServed(2)).isTrue();
  }

  private static RouterStatus createStatus(String parentProblem, String childProblem) {
    var leaders =
        Map.of(
            0, new LeaderClaim(0, 1, "g0", parentProblem),
            1, new LeaderClaim(1, 1, "g1", childProblem));
    return new RouterStatus(leaders, Set.of(), List.of(), List.of(), List.of());
  }
}
