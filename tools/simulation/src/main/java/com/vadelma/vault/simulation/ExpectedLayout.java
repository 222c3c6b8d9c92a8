package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import java.util.List;

/**
 * The documented rules for a provider's new extents. They are repeated here so that the checkers do
 * not depend on the code that places extents.
 */
final class ExpectedLayout {
  private static final int MIN_NODES_PER_OPERATOR = 3;

  private ExpectedLayout() {}

  /** Returns the active nodes of {@code provider} whose operator has enough of them. */
  static List<StorageMember> listEligibleNodes(Membership membership, int provider) {
    List<StorageMember> nodes = membership.listActiveNodes(provider);
    return nodes.stream()
        .filter(
            node ->
                nodes.stream().filter(other -> other.operator().equals(node.operator())).count()
                    >= MIN_NODES_PER_OPERATOR)
        .toList();
  }

  /** Returns k + 1 for the layouts 8+2, 4+2, 2+2 and three copies. */
  static int getWriteQuorum(long machineCount) {
    if (machineCount >= 11) {
      return 9;
    } else if (machineCount >= 6) {
      return 5;
    }
    return machineCount == 5 ? 3 : 2;
  }
}
