package com.vadelma.vault.engine.failover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RemovalHistoryTest {
  private final RemovalHistory history = new RemovalHistory();

  @Test
  void lastRemovalOfABlockCounts() {
    history.restartAfter(3);
    history.addRemoval(7, 4);
    history.addRemoval(7, 6);

    assertThat(history.isCompleteAfter(2)).isFalse();
    assertThat(history.wasRemovedAfter(7, 5)).isTrue();
    assertThat(history.wasRemovedAfter(7, 6)).isFalse();
    assertThat(history.wasRemovedAfter(8, 3)).isFalse();
  }

  @Test
  void fullHistoryIsIncompleteBeforeTheRemovalThatItForgets() {
    history.addRemoval(0, 5);
    for (int block = 1; block <= RemovalHistory.MAX_BLOCK_COUNT; block++) {
      history.addRemoval(block, 9);
    }

    assertThat(history.isCompleteAfter(4)).isFalse();
    assertThat(history.isCompleteAfter(5)).isTrue();
  }
}
