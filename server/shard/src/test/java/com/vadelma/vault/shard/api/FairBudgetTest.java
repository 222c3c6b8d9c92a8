package com.vadelma.vault.shard.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairBudgetTest {
  private static final Requester NORTH = new Requester(10, Requester.Priority.INTERACTIVE);
  private static final Requester SOUTH = new Requester(11, Requester.Priority.INTERACTIVE);

  private final FairBudget budget = new FairBudget(100, 25);

  @Test
  void oneRequesterGetsTheLimitButNotTheReserve() {
    assertThat(budget.hasRoom(NORTH, 100)).isTrue();
    budget.addAmount(NORTH, 100);
    assertThat(budget.hasRoom(NORTH, 1)).isFalse();
    assertThat(budget.hasRoom(SOUTH, 25)).isTrue();
    assertThat(budget.hasRoom(SOUTH, 26)).isFalse();
  }

  @Test
  void requestersThatTakeAllTheyCanEndWithEqualShares() {
    budget.addAmount(NORTH, 100);
    int southAmount = 0;
    for (int count = 0; count < 200; count++) {
      budget.releaseAmount(NORTH, 1);
      budget.addAmount(NORTH, budget.hasRoom(NORTH, 1) ? 1 : 0);
      if (budget.hasRoom(SOUTH, 1)) {
        budget.addAmount(SOUTH, 1);
        southAmount++;
      }
    }
    assertThat(southAmount).isEqualTo(50);
    assertThat(budget.getTotalAmount()).isEqualTo(100);
  }
}
